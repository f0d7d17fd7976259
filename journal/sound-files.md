# Where sound is kept

**The problem.** A message is 240 kB for each 30 s. It must outlive any disk or site once it is confirmed, exist once, and lose at most a second when its server dies. Through Raft it would be in every member's memory and snapshots,
and ahead of calls' saves on the leader's link. So it goes beside the logs, and the ledger says only which of it is wanted.

## Who finishes a message

| Option | Outcome |
|---|---|
| The call seals and delivers, also after a hang-up | The call has to stay in the ledger for as long as the store hangs, and a call that ends by a panic or as an orphan loses its message. |
| **The call commits a draft first, and members close the drafts of calls that are gone** | Chosen. A hang-up needs no code in the call. Only a caller who waits for a confirmation makes the call seal. |

The last chunk can come after the call's end, and after a hung disk a recorder's retries come at the same moment as the seal. So a member reads the chunks twice, a second apart, and seals only what has stayed the same.

## Collecting

| Option | Outcome |
|---|---|
| Delete unnamed chunks after some hours | A call that is slower than that loses its message, and a wrong clock does too. |
| **Delete what was on the disk before a current read of the ledger, and has neither a draft nor a name there** | Chosen. A draft comes before the first chunk, and a file is named only in place of its draft, so no time enters. |

A member reads its own copy of the ledger, once that has reached the leader's serial. Every page checks that again, since a member that rejoins begins with an empty copy and would find nothing wanted.
A ledger that a force began anew names no file either. So the folder, and the one in the bucket, has the name of the ledger's founding.

## On the disk

| Option | Outcome |
|---|---|
| A synced file for each chunk | Not built. 100,000 messages would be 4 million files, and each recorded call a sync a second beside the logs. |
| SQLite, as for records | Not built. Each byte is written twice, a checkpoint is one large sync, and the file never shrinks. |
| **Append chunks to a file for each recording, sync those in the background, and write one finished file** | Chosen. A message costs a member two syncs that anybody waits for. |

A chunk counts once the kernels of a majority have it, which outlives any one machine. The background syncs take a quarter of the time at most.
A file's name has its length and checksum. So repair needs no state, any copy can be checked alone, and two servers that seal different lengths never overwrite each other.

A test that cut a chunk short at every byte found that the next chunk's first byte can complete it, checksum and all. The reader then skipped that next chunk.

## S3

The design had chunks go to S3 in place of the members.

| Option | Outcome |
|---|---|
| Servers write chunks and files to S3 | Not built. That is 75 requests for each recorded minute, a second way to write and to collect, and keys on every server. An outage of over 10 s loses messages, and old ones would need a migration. |
| **Members confirm as always, and the leader then moves each finished file** | Chosen. A hung S3 loses nothing, and turning it on moves the old files too. Members still need room for an outage. |

## A member that is behind

An empty disk does not vote until it has the files, as with records, because an operator goes on to the next disk when this one votes. That can take long, and the store has a voter fewer meanwhile.
A member whose disk for sound is full or hung does vote, or sound could cost calls their majority. A file that no live member has holds up nothing.

**A wrong guess.** "No live member has it" was also true of a member that had heard from nobody yet, which then called its files lost and itself whole. That verdict now needs a live majority.

## Figures

[Sound files](../docs/reference/sound-files.md#speed) has those of `TestVoicemailAtSize`. It also times an empty write to the ledger every 20 ms, to see whether sound delays the logs. Three nodes and the load shared one disk, on a machine that other work kept at a load of 35 to 60.

| That write's 99th percentile and worst, in ms | 1,000 messages, 12 cores | 1,000 messages, 2 cores | 100,000 messages, 2 cores |
|---|---|---|---|
| Idle | 2.7, 3.4 | 3.0, 4.5 | 3.1, 5.5 |
| A restore | 2.8, 4.1 | 36, 42 | 43, 119 |
| 200 callers record, and all confirm within 2 s | 2.8, 31 | 105, 206 | 155, 697 |
| A backup | 3.3, 3.7 | 15, 27 | 27, 167 |
| An empty disk catches up | 3.7, 11 | 9.4, 24 | 8.8, 72 |

Each is one run. The first two columns had the same disk, so the second's delays point to the cores. That was not checked at 100,000 messages, nor on a slow disk.
After the second column's run, a reader of chunks stopped cancelling its slowest request, which had cost a TLS handshake for each message. That was not measured by itself.

`BenchmarkCall`, a call's four plain saves, took 38, 41 and 45 µs before holds and notes and 29, 38 and 40 µs after, run alternately, with 171 allocations in both.
