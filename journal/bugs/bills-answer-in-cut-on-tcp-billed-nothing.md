# A carrier on TCP that answered in a cut was billed nothing, with no doubt

**Found by** a model that tested bills and had written none of the code.

**How it showed.** The caller gave up as the uplink returned. The carrier's 200 came up to 12 s later, after the record.

**Cause.** The record waited 4.5 s for the final response, which is the longest gap on UDP. A connection backs off for as long again as it was cut.

**Fix.** It waits for those 4.5 s, and for as long again as the fault lasted. With the fault's length alone the script still failed in 2 of 5 runs, probably because a cut is found some seconds after it begins. The leg then has a doubt that reaches back to when it last rang.

**What is left.** Those legs of 14 to 24 s are billed 0 s, with doubts of 19 to 27 s. A cancelled callee has no anchor, so its audio cannot narrow that.

**Test.** `TestCancelledCalleesAnswerIsAwaitedForAsLongAsItsConnectionMayBackOff` in `internal/call/liveness`.
