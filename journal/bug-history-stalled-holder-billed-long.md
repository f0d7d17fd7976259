# A holding phone whose connection stalls is billed until its BYE gets through

**Fixed for a phone that answers OPTIONS,** by the probing that is weighed below. See [the design](bills-from-evidence.md). The script's errors went from 1.9 to 3.7 s to at most 0.6 s.

**Open** for a silent carrier, for a phone that ignores OPTIONS, in the first 10 s of a silence that is no hold, and for 10 s after a takeover that did not touch the phone. None of them gets those probes, and the record states no doubt.
One keep-alive a second on each connection, rather than in each call, would show the stall by its missing ACK. That was not built.

**Found by** a model that tested the fixes of calls and had written none of them.

**How it shows.** Phones on TCP hold their calls and send nothing. The network drops their TCP for 2 s, and they hang up in that. No server fails. They are billed 1.9 to 3.6 s too long.

**Cause.** Nothing but its arrival dates the BYE. [A talking end's audio](bug-history-stalled-connection-bills-late-bye.md) does, and on UDP [the gap to the next copy](bug-short-bills-in-drain-seeds.md) can.

**Why only probes help.** A BYE need have no date, and TCP gives a repeated segment a new timestamp. So the servers get the same bytes at the same time from a phone that hangs up in the stall, and from one that hangs up 3 s later without any.
Only a request to every silent end each second would show the stall. That was [at first thought too dear](bug-vanished-end-on-a-connection-billed-to-a-fault.md#what-is-open).

**Test.** `test/repro/history-stalled-holder-billed-long`. `TestASilentCarrierIsNotBilledForTheTimeThatItsConnectionStalled`, with `-tags open`, shows what is left.
