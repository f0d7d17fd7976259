# Calls did not hear that the cluster had lost its way to the ends

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** All servers lost their uplink for 18 s. A holding end hung up, and was billed until its BYE got through. After a first fix, an end whose BYE never came still kept the other end in the call until the next probe, and `silent_ms` was 0.

**Cause.** Nobody is replaced in such a cut, so no call heard of a fault. The first fix had each server keep an account of its absences (`server/health/absence.go`), mark late messages with it and announce it. But the call had no handler for the announcement.

**Fix.** The call takes it for an outage of each end that signals through that server, and so asks those that have given no sign since. If an anchor's audio broke off in it, it counts as silence.

**Test.** `TestSilentEndThatHangsUpWhileNoServerReachesItIsNotBilledUntilItsByeComes`, `TestSilentEndThatHangsUpInALongCutIsAskedAtOnceAndNotBilledForIt` and `TestSilenceCountsACutThatReplacedNobody`. The script is `test/repro/history-cut-off-bye-billed`.

**Cost.** After a cut of over 2.5 s each anchor on that server reports once more, and each silent end is probed.
