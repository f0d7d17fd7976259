# A phone whose TCP backed off in a cut was cleared after it

**Found by.** A model that tested the fixes for cuts and owners on the real program, and had written none of them, found it with `test/repro/outage-cut-clears-phone-that-backs-off`.

**How it showed.** Phones on TCP sent a keep-alive in a cut of 130 s. Afterwards all connections were reset, and held calls were cleared.

**Cause.** A phone's TCP holds everything behind unacknowledged bytes until its next try, which may be as far off as the cut was long. The transport allowed for that only after an outage.

**Fix.** A cut now counts like an outage. At its end the transport finds such peers and has them try at once, and it excuses them for as long again as the cut lasted. The 2 minutes of a phone that has lost its connection count from the end of the fault.

**Test.** `TestAPeerMayBackOffAfterACutForAsLongAsThatLasted`, and the script.
