# A ring time ran out in a cut of the uplink

**Found by.** A model that tested the fixes for cuts and owners on the real program, and had written none of them, found it with `test/repro/outage-answer-in-cut-taken-for-no-answer`.

**How it showed.** A phone answered in time while all servers were cut off for 10 s. It was hung up on, and the caller got 480.

**Cause.** The [wait for a cut](../timers-in-our-own-faults.md) restarted the legs' timers, and not the hunt's. A menu's time for keys and a message's time for silence had the same hole.

**Fix.** Those wait too, and a ring time lasts until the callee has repeated its 200 after the cut.

**Test.** `TestAnAnswerInAShortFaultOfOursOutlastsTheRingTime` and `TestNoFaultOfOursTimesAMenuOut`.
