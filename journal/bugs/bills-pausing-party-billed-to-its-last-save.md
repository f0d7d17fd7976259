# A call of 71 s was billed 2.4 s after a takeover

**Found by** a model that tested bills and had written none of the code.

**How it showed.** One party suppressed silence, and was slow to answer the heir or had vanished.

**Cause.** The packets of an end that pauses caused no save, so the heir's last proof was from the call's first seconds. The heir gave the end 4 s by the clock, took it to have gone without a word, and fell back on that proof.

**Fix.** The lost owner's heartbeat now vouches for each end until 30 s before it: see [the interval](../bills-as-intervals.md). The heir waits 6.5 s, and not while the end's messages may be in the call's inbox. The script's call is billed 71.7 s for 71.7 s.

**Test.** `TestEachLegLastedAsLongAsItsBillSaysWithinItsDoubt` in `internal/call`, whose ends also pause and vanish around a crash.
