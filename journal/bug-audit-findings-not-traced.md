# Five findings of the audit are not traced

**Open.**

**Found by** the audit, at the last release. [Its journal](audit-format-2.md) has the runs.

| Finding | What showed |
|---|---|
| A74 | Three ends got audio that was 1 s old as a cut from the phones ended. |
| A78 | A server that had been set aside got no work for 200 s after its link was mended, on a starved machine. |
| A69 | The ledger took 2.5 s to elect a leader, on a busy machine. |
| A76 | A new INVITE to a fixed address whose server had just been replaced got 481. |
| Run 902 | 23 connections of a healthy server were reset after their backup's blip. |

**What was tried.** Each was seen once, and none has been repeated or traced. Two later runs, 309 and 316, had none of them.

**Test.** `test/open/audit --seed 320`.
