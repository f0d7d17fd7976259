# With slow disks, a blind transfer can be carried out after its phone has given it up

**Open.**

**How it shows.** Two of three members take 2 s for a sync. In 3 of 12 lab runs one end was silent for 6.6 to 7.2 s, and in one of those its call was lost. The takeover itself silences calls for under 0.3 s.

**Cause.** One run was traced. A phone gave its blind transfer up after 15 s and resumed the call, and the transfer was made after that. Each step of a transfer waits for a save, which takes 4 s or more with such disks.
The other two runs were not traced, so they may have another cause.

**Test.** `test/repro/gray-slow-disks-stall-takeover`.
