# A call without audio was billed nothing if a party went as its owner was lost

**Found by** a model that tested bills and had written none of the code.

**How it showed.** Four calls of 75 s were billed 0 s, each with a doubt of its whole length.

**Cause.** An end that had never sent audio did not count as silent. Its answers to probes were neither saved nor tested, so the heir's last proof was the answer.

**Fix.** Such an end's stack is tested at its first probe, and the owner's heartbeat vouches for its echoes: see [the interval](../bills-as-intervals.md). The script's calls are billed 45 s, with a doubt of 31 s.

**Cost.** One more OPTIONS for each such end, and one save for a call without audio that lasts over 28 s.

**Test.** `TestEachLegLastedAsLongAsItsBillSaysWithinItsDoubt` in `internal/call`.
