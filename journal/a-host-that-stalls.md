# How late the lab may run, on a host that stalls

## Problem

Twice in about ten runs of CI, one roll of an upgrade was void: its lab ran 106 and 101 ms late, and was allowed half of the drain's limit of 200. Both runs kept every limit, with gaps of 126 and 111 ms. The other rolls beside them passed.

## The cause

| Guess | What showed it wrong or right |
|---|---|
| Other tests shared the roll's cores | Wrong. It happened again once they were moved away. |
| A warden spun at real-time priority until its slice of 100 ms ended | Wrong. No warden's thread ran for that long in ten minutes of watching some 150. But several seemed to run for 40 to 60 ms, always in the same second of every other minute, in clusters of any age. |
| The host took the cores away | Wrong. A real-time thread on each core woke 38 ms late at most. |
| The host protected all memory, to copy it | Wrong. Writing again and again to 8 MB met no delay. |
| The host blocks the first touch of a page | Right. A thread that touched a new page every 3 ms waited 63 ms once in 12 s, in that very second. |

So every 120 s this virtual machine's host stops any thread that needs memory which the guest had handed back. The faults with those two gaps both span that second. Nothing in the lab or the servers can avoid it.

## Options

| Option | Verdict |
|---|---|
| Run a void test again | No. A test is never repeated until it passes. |
| Ignore lateness when every limit held | No. We first thought that lateness could only lengthen a gap. But a gap is measured less the time in which the lab did not send, so lateness can hide as much of one. |
| Bound the sum | Chosen. |

The old rule passed a gap just under the limit together with half a limit of lateness, so all that it proved was a true gap under 1.5 times the limit. Yet it voided runs that prove much more: 111 and 101 make 212, where 199 and 100 make 299.
The new rule keeps that same bound on the sum, and never allows more lateness than the limit itself. The limit on the measured gap is unchanged.
