# Connections of a healthy server were once reset after their backup's blip

**Open.**

**Found by** the audit, at the last release, in run 902. [Its journal](../audit-format-2.md) has the runs.

**How it showed.** 23 connections of a healthy server were reset after a short cut of their backup.

**What was tried.** It was seen once, and has not been repeated or traced. Runs 309 and 316 did not have it. Seed 902 was run again once addresses had three backups. Its blip reset nothing, but the run showed [another bug](phones-stalled-after-outage.md), whose times do not fit the old finding.

Every place where today's code closes a connection was then read against a backup that confirms nothing. Marks close nothing themselves, and a failing backup is waited for for 5 s at most, so only a shorter limit can run out.
There was one, the 3 s for an INVITE, and [it did reset a connection](phones-stalled-backup-resets-connection.md). That is fixed, but the code of run 902 did not have that limit. The virtual clock cannot show any of this, since the simulation has no TCP and no marks.
A guess that fits the old code is that the healthy server had adopted those two addresses 10 s before the resets, and took them for a `gap`, as in A65 and A66. Both are fixed. The journal does not say enough of the run to check that.

Seed 902 was run once more after connections [became a machine](../connection-as-a-machine.md), for four minutes. Its 28 faults included a new secret and a blip, and no connection broke. That does not show the cause.

Four other findings of those runs have been traced. A74 and A76 are [among the calls' leads](../leads-calls.md), and A69 was [an election that was undone](store-election-undone-by-turns.md).
In A78 a server that had been set aside got no work for 200 s after its link was mended. It named the trouble `starved`, and the manual's rule is that such a server waits until it gets 10 ms of a core within 100 ms. That was so, by reading; the run was not repeated.

**Test.** `test/open/audit --seed 902 --servers 4`.

## A reset of that kind, traced

A healthy server did reset adopted connections in both of two runs in which it was cut off from its phones just after it had adopted them, one or two each time. A phone's bytes had been lost with the last holder, and the cut made its TCP back off further. When it answered a probe again, the heir took the missing bytes for a `gap`.
The heir now starts its wait anew whenever a probe goes unanswered. `TestAPhoneThatIsCutOffFromItsHeirIsNotTakenForAGap` failed before. Whether run 902 was this cannot be known without its logs.
