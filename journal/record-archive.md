# One number for each archive

## Problem

Records cannot stay in the store: a month is 50 million, and 30 GB. They have to move to the members' disks without a moment in which a crash loses one or a reader
sees it twice, and members get new, empty and old disks.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Each member acknowledges each record in the store | Three more writes a call, and an acknowledgement outlives the disk that it speaks for. |
| Readers merge the store with a majority of archives | Every page is a merge of three streams, and a record can move between two of them in mid-read. |
| Archives compare hashes to find what they lack | Work in proportion to the whole archive. |
| **Order records by store revision, and keep "I hold everything up to R" in the same SQLite transaction as the rows** | Chosen. |

That one number answers every question. An old disk has an old number, so it cannot overstate itself. Trimming asks the members for theirs, live. A member is behind
when its number is below the newest record that has left the store. A reader asks any one member, which first brings its number up to the present. A sink's progress is a
position in the same order, so any member can go on from it.

## Where the order breaks

Forcing one member to go on alone, or founding again, reuses revisions. The store keeps a key for each such fork, and an archive submits again whatever it took after it.
The first version did that before it collected anything. If every archive has to, nobody trims and a large archive would fill the store. Such rows are now marked, stay readable,
and go back at the archives' own pace.

**The order can break without reusing a revision.** A member can apply the write that removes records from the store before its own archive has taken them, since two others make the majority.
Forced to go on alone, it found them on no disk, logged the loss and raised its number past them. When a former member came back with those records, they lay before the fork, so it did not submit them, and
nobody asked for them. A test hit this rarely, when it stopped that member within half a second of the first write. An archive now never raises its number past what it lacks. It makes a fork at the last revision that anyone holds,
and a returning disk goes back to the earliest fork since its own.

**A forced member wrote its fork as a client**, beside everyone else's writes. If it took some and crashed first, its next start named a later revision, and a returning disk kept the records of
the revisions between to itself. Keeping the revision in a file would have mended that, but not the other half: until the fork is stored, a returning archive takes the two histories for one, and
vouches for revisions whose records it never had. So the member now stores the fork through its own etcd server before it opens its port to clients, and the order to force is synced, so that it cannot be lost while its effect stays.
`TestRecordsOutliveACrashOfTheForcedMember` lost records before.

## "Complete until"

"Now, less a few seconds" is wrong. A call whose ends vanished is recorded later with the time of its last audio, which can be any time after its start. The sound bound is the
start of the oldest call without a record. It can lag by hours, and it is true.

## Size

50 million rows with random ids over 400 tenants, pure-Go SQLite, file in the page cache, on a shared 32-core machine at a load of 70 (`BenchmarkArchive -rows`):

| | 300,000 rows | 50 million |
|---|---|---|
| By id | 0.05 ms | 0.06 ms |
| 100 rows, nine tenths of the way in | 0.8 ms | 0.8 ms |
| The same for one tenant | 0.7 ms | 1.0 ms |
| 5,000 rows | 35 ms | 38 ms |
| Adding, in synced batches of 200 | 12,500 a second | 8,800 a second |

A cold disk was not measured. The cursor replaces the query's own bound on the end time, so every page is one range of one index.
