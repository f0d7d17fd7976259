# A phone that had gone passed for a cut

**Found by.** A model that tested the fixes for cuts and owners on the real program, and had written none of them, found it with `test/repro/outage-gone-phone-taken-for-cut`.

**How it showed.** A cluster's only phone lost its power in a call with a carrier that ignores OPTIONS. The carrier stayed in the call for 10 minutes. The [wait for a cut](../timers-in-our-own-faults.md) had brought that.

**Cause.** The phone was the only end to answer probes, so its server took itself to be cut off.

**Fix.** Two seconds into a cut, a call with one silent end sends its other end a re-INVITE, if that is still heard. An answer shows that the way is open, and no cut excuses the silent end until it has shown that it is there.

**What failed.** At first the answer only put the server back in touch. It found the phone silent again 2.5 s later, and each such cut restarted the timers.

**Test.** `TestAnEndThatIsHeardIsAskedWhetherItsServerIsCutOff`. In the script the carrier has its BYE after 36 s, against 33 s before the wait was added.
