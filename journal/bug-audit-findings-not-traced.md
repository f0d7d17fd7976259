# Connections of a healthy server were once reset after their backup's blip

**Open.**

**Found by** the audit, at the last release, in run 902. [Its journal](audit-format-2.md) has the runs.

**How it showed.** 23 connections of a healthy server were reset after a short cut of their backup.

**What was tried.** It was seen once, and has not been repeated or traced. Runs 309 and 316 did not have it. Seed 902 was run again once addresses had three backups. Its blip reset nothing, but the run showed [another bug](bug-phones-stalled-after-outage.md), whose times do not fit the old finding.

Four other findings of those runs have been traced. A74 and A76 are [among the calls' leads](leads-calls.md), and A69 was [an election that was undone](bug-store-election-undone-by-turns.md).
In A78 a server that had been set aside got no work for 200 s after its link was mended. It named the trouble `starved`, and the manual's rule is that such a server waits until it gets 10 ms of a core within 100 ms. That was so, by reading; the run was not repeated.

**Test.** `test/open/audit --seed 902`.
