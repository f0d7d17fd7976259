# A holding phone whose connection stalls is billed until its BYE gets through

**Fixed,** first for phones that answer OPTIONS, and then for every connection by [TCP keep-alives](../stalled-connections.md).

**Found by** a model that tested the fixes of calls and had written none of them.

**How it shows.** Phones on TCP hold their calls and send nothing. The network drops their TCP for 2 s, and they hang up in that. No server fails. They are billed 1.9 to 3.6 s too long.

**Cause.** Nothing but its arrival dates the BYE. [A talking end's audio](history-stalled-connection-bills-late-bye.md) does, and on UDP [the gap to the next copy](short-bills-in-drain-seeds.md) can.

**Why only probes help.** A BYE need have no date, and TCP gives a repeated segment a new timestamp. So the servers get the same bytes at the same time from a phone that hangs up in the stall, and from one that hangs up 3 s later without any.
Only a request to every silent end each second would show the stall. That was [at first thought too dear](vanished-end-on-a-connection-billed-to-a-fault.md#what-is-open).

**Tests.** `test/repro/history-stalled-holder-billed-long` and `TestAByeIsKnownToHaveWaitedOnlyInAConnectionThatStalled`.
