# Late sound is merged, and the only copy goes only for a receipt

## The problem

Six scripts lost sound that an intact disk still had. Each path decided by itself that the sound could go: after 20 time-outs, after 10 minutes, when a note could not be written, on full disks, and below level 4.
All had one cause. A member answers "stored" for any chunk, also for one whose file is finished, and then deletes it. So no answer that a server got meant that its sound was in a file.

## The options

| Option | Why not, or what it costs |
|---|---|
| Wait longer, or for ever | A server that never returns would hold up its recordings for good. The note can be on the disks that hang, and full disks cannot wait at all. |
| Keep the chunks of every file that may be incomplete, and make it again | That doubles the room for each call of a crashed server, for ever, and keeps it out of S3. |
| Let the server merge by itself | It would load the file and send it to every member, over the link that may be the slow part. |
| **One member merges, and its answer is the receipt** | The server sends each waiting chunk once more, to one member, which reads the file. That is also paid when the file was whole. |

The last was built. The others were only reasoned about.

## How it works

The server keeps what has waited for 1 s until the draft is gone. The member lays the chunks under the stored sound. If that changes nothing, it answers at once. Otherwise it stores the new file under a draft of its own, and one write swaps the files.
A file's name has its checksum, so the members' disks, S3 and backups follow by the means that they had. The wait of 10 minutes stays, but only to spare users a short message and a second mail.

- A recording's file marks each sample that never came, so it needs nothing else. Its gaps are worked out again.
- A message begins at its first chunk, and has plain silence in its holes. So from level 5 its file notes where it ends. For an older message the missing chunks go in front if they are its start, into the first silence that is long enough, or else to the end, which loses nothing but can misplace them.
- A message without sound used to leave no trace. It now leaves a note, unless an end mark proves that there was no more.
- A listener may hold a message for a minute, and then write its old file back or forget only that one. So moves and deletions now require the file that they have read. An older build does not, so below level 5 a merged message gets a key that is a millisecond later.
- "The ledger knows nothing of it" means deleted only if the ledger has not gone back. Otherwise the server sets the sound aside, as members do.

## What was measured

| Script | Now |
|---|---|
| An heir confirms | 31.8 to 33.0 s of 33 |
| Restarted members | It lacks 1.6 s from before the crash, where 29 s had waited. |
| Full disks | All of 30 s |
| 512 kbit/s | Nothing is lost, and 658 kB leave in 61 s. |
| Down for 10.5 minutes | Nothing is lost. |
| A drain at level 3 | The drain waits, and nothing is lost. |

A call whose chunks are stored within 1 s costs nothing more. One with waiting sound costs a read of the ledger at pauses that grow to 8 s, until its file is made.

## What we guessed wrongly

The first version asked only members for a receipt. While they still ran the last release, an upgraded server could not be drained. It also merged no message below level 5, so that a roll-back would have deleted the sound. A tester [found both](bugs/operator-drain-waits-for-old-members-merge.md).
