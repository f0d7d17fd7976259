# Lists and exports at ten times the size

`bench/operations -scale 10` times every command and API operation with 600,000 phones and registrations, 80,000 calls and 100,000 records. The registrations
and calls are written straight into the store. Both runs below shared the machine with other heavy work, so trust only large ratios.

| Operation | First | Cause | Change | Then |
|---|---|---|---|---|
| A page of 100 registrations | 245 ms | etcd counts every key up to the end of a range, whatever the limit | Read one service address at a time | 46 ms |
| All registrations | 23 s | The same, for each page | The same | 12 s |
| A page of 100 calls | 50 ms | The same | Read one owner at a time | 17 ms |
| `GET /v1/status` | 379 ms | It counts every registration, and the web page asks each second | A count above 100,000 is kept for 10 s | 56 ms |
| Deleting a trunk | 1,052 ms | Every phone was decoded, in search of forwards | Phones that hold only hashes are passed over | 322 ms |
| `records --id` | 678 ms | It asked how far the records are complete, which reads every live call | It does not ask | 115 ms |

`export` of 60,000 phones took 262 MB, so it now gives the YAML library 200 phones at a time.

Reading calls by owner had a price that I saw only afterwards: a call that changes owner between two reads can be missed, and a takeover is just when someone is looking.
So `stayline calls` asks for all of them in one read, and only the web page's pages go by owner.

## A failed attempt: slices of time

A full export ran at about 20,000 records a second, which made a month of 50 million take some 40 minutes. SQL is a sixth of that; the rest is one chain of encoding and decoding,
member to node to command, and the next page's cursor is known only at its end. So I cut the period into slices of time, sized from the last page to hold about one page each,
and fetched four at once.

The output was byte for byte the same, and it was slower: 11.7 and 17.4 s against 4.9 and 6.4 s, on 100,000 records in four bursts 30 hours apart. I did not profile it. The likely cause is that
each query has a fixed cost of some 60 ms, and crossing a quiet spell takes dozens of empty slices. Evenly spread records might have gained, but nights and small tenants are quiet, so I took it out.

## What worked: not decoding on the way

Each record was decoded by the member, encoded, decoded by the node, made JSON, and parsed by the command. I weighed three ways out:

| Way | |
|---|---|
| Slices whose bounds come from the index, or the next cursor sent ahead of its page | Both spread the same work over more cores of machines that carry calls. Not built. |
| One stream from the node, as `/v1/records.csv` is | It cannot move to another node halfway, as pages can. |
| **Pass the stored bytes through, and decode once, in the command** | Chosen. The member decodes one record a page, for the cursor, and the node none. |

A search by text still decodes at the node, since that saves sending what does not match.

On one 8-core machine that also ran 15 nodes, 100,000 records then came at 55,000 a second, and a million just after their restore at 21,000 to 36,000. I did not time the old way on that machine.
A month of 50 million took 27 minutes at low priority beside other work.

That export had one record too many, and I had deleted the data before I read the count. The benchmark filled the archive's column of end times from the time before it was encoded, and a cursor takes it from
the decoded record, which can be a microsecond less; the page's last record then comes again. A model of that gave no repeat for half of all starting times, and exactly one for 3%. A member fills the column from the decoded record, and the benchmark now does too.
With that, an export of 15 million had exactly 15 million lines. I did not run 50 million again.

## Restoring

A restore passes every record through the store. A million took 5 min 41 s, at 2,900 a second, where 100,000 went at 6,400. It counted the waiting records after every 500 and then 40 times a second, and each count walks
past all that have left since the last compaction. Counting once for 10,000, and twice a second while it waits, gave 3 min 43 s on another machine of the same size; one run each. The archives' own lists still make that walk.
Writing straight to the archives would avoid it, but would be a second way for a record to become durable, and calls do not wait for a restore's records.

So the records still pass through the store, but 500 to a key, compressed, and the archives do not pause while such keys wait. On 8 cores with one server, 300,000 took 18.6 s against 33.6 s, and a million 59.8 s; one run each.
The pace no longer falls with the size. I did not profile what limits it now; an archive alone [adds](record-archive.md#size) about 12,500 a second in small batches. A member of an older release cannot read such a key, and stops collecting until the others have trimmed it.

## Pages that take too long

Reading one address at a time had a second price. With sites 150 ms apart, 24 reads did not fit in a request's 10 s, and the list failed. A page now begins no read after 2 s, and returns what it has with a cursor.
