# Provisioning as one immutable table

## Problem

Every server needs every phone's hash in memory: a REGISTER must not wait for the store. At 600,000 phones that must fit well inside a server's 250 MB.
An import of all of them must never be half visible, though one store transaction holds 4 MB. Changing one phone must stay cheap, and two operators must not undo each other.

## Options

Only the chosen one was built. The others were judged by arithmetic.

| Option | Why not |
|---|---|
| A key for each phone, mirrored into Go maps | A large import is hundreds of transactions, so it is visible in part unless each key also carries a generation. Each of 100 servers would watch 600,000 events. A `Phone` struct with its strings and map slot is over 300 bytes, so 200 MB before the collector's headroom, all of it pointers to scan. |
| One compressed blob | Atomic, but one changed password moves 40 MB to every server. |
| A blob for each tenant | A tenant with a fifth of the phones makes that 8 MB. |
| Chunks by hash of the key | Even sizes, but listing a tenant in order means reading every chunk. |
| **Sorted chunks of 48 to 96 KB behind one manifest** | Chosen. |

A chunk is the same flat bytes in memory and, encrypted, in the store. A change merges its sorted writes into the chunks that they touch, stores
those, and switches the manifest on condition that it has not changed. The loser of a race computes its change again. Indexes (domains, a tenant's numbers) and music
are more keys in the same table, so they needed no mechanism of their own. Chunks are not compressed: 48 of a phone's 68 bytes are hashes.

`go test ./internal/provision/directory -bench .`, 600,000 phones, on a busy machine: 41 MB of chunks, and 2.2 µs to find a tenant by domain and then its phone.
A server that had loaded them, and then a change of every password, held about 150 MB of anonymous memory.

## Collecting old chunks

Naming chunks by their content was the first idea, and is wrong here: a collector could delete a chunk that a concurrent writer has just decided to reuse. A grace period
would only make that rare. So ids are random and never reused, and before its first chunk a writer stores a note that lists them all, with the version that it hopes to make.
Its switch rewrites the note to list the chunks that it replaced. Either way, once the manifest has reached that version, what the note lists is garbage, and anyone may
delete it. No clock is involved. Every write is conditional on the old manifest, so a late copy cannot bring a swept chunk back.
A test kills the writer after each of its writes in turn and counts the keys left.

A reader may find a chunk gone, because a newer version replaced it while it read. It reads the manifest again and keeps what it has.

## What went wrong

- The change callback first ran *before* the new version was published, on the idea that nothing should see a version that the server had not been told of. The server's
  callback only posts to its loop, which then reads the current version, so it could read the old one and miss a new trunk. Found by reading the wiring.
- I expected hashing to dominate a large import. In the profile it does not show among the top entries: cache misses in two maps of 600,000 keys, and sorting them, do.

## Cost that remains

The node that takes a change holds it several times over: applying 600,000 phones allocates about 840 MB in all. A steady stream of small changes through other nodes
can make a huge one start again and again; changes through one node queue and cannot.
