# Three findings of the audit are not traced

**Open.**

**Found by** the audit, at the last release. [Its journal](audit-format-2.md) has the runs.

| Finding | What showed |
|---|---|
| A78 | A server that had been set aside got no work for 200 s after its link was mended, on a starved machine. |
| A69 | The ledger took 2.5 s to elect a leader, on a busy machine. |
| Run 902 | 23 connections of a healthy server were reset after their backup's blip. |

**What was tried.** Each was seen once, and none has been repeated or traced. Two later runs, 309 and 316, had none of them.
Seed 902 was run again once addresses had three backups. Its blip reset nothing, but the run showed [another bug](bug-phones-stalled-after-outage.md), whose times do not fit the old finding.

A74 and A76 have [since been traced](leads-calls.md).

**Test.** `test/open/audit --seed 320`.
