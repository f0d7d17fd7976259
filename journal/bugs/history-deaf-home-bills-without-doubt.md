# A callee that answers while its address is at a cut-off server is billed short by more than its doubt

**Fixed.**

**Found by** a checked history in which a server stayed cut off from its phones, was restarted, and got its address back.

**How it shows.** The server passes the address on after 1.5 to 3 s, or is fenced. A callee's 200 is lost meanwhile, so its leg starts with a later copy.
At first six legs in one run were 1.4 to 1.7 s short, with a doubt of 0. With the server left down, none was.

**First fix.** A call now takes the move of an address that was given up for a fault.

**What that left.** In one of three later runs, four legs on UDP were 3.5 s short, with a doubt of 3.2 to 3.4 s. The other two runs had no such bill.
The server had then held the address for 2.7 s, and was fenced. The cause was not traced. Probably the fault is dated too late, since probes count only from 1 s after an address has come.

**Second fix.** A callee's doubt no longer depends on a fault's date. It reaches back to [its last provisional response](wrong-bills-in-rare-seeds.md#the-common-cause).

**Tests.** `test/repro/history-deaf-home-bills-without-doubt`, and the case "the fault is dated too late" of `TestCalleeMayHaveAnsweredAtAnyTimeSinceItLastRangIfAFaultCameBetween`.
