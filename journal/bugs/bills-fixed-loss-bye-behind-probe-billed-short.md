# Our BYE waited 2 s behind a probe, and the leg was billed without that

**Found by** a model that tested bills and had written none of the code.

**How it showed.** Silent phones that ignore OPTIONS, and whose fixed address had died, had legs that were 2 s short with no doubt.

**Cause.** Two kinds of wait moved the end of a cleared leg, and this was a third.

**Fix.** A cleared leg's bill stays open until the end answers our BYE, and lies between its last proof and that answer: see [the interval](../bills-as-intervals.md).

**Test.** The simulation's judge now holds each cleared leg to its end's own time. `TestEachLegLastedAsLongAsItsBillSaysWithinItsDoubt` in `internal/call` loses and challenges our BYE.
