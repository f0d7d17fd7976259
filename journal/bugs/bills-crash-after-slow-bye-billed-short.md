# An heir billed a cleared leg without the time that our BYE had waited

**Found by** a model that tested bills and had written none of the code.

**How it showed.** The owner died just after the BYE had left. The leg was 1.5 to 5 s short, with no doubt.

**Cause.** The heir took the stored time of the step for the latest at which the end could have gone.

**Fix.** A cleared leg's bill stays open until the end answers our BYE, and lies between its last proof and that answer: see [the interval](../bills-as-intervals.md). For the heir that answer is a 481, so the script's leg of 7.9 s is billed 6.4 s with a doubt.

**Test.** The simulation's judge now holds each cleared leg to its end's own time. `TestEachLegLastedAsLongAsItsBillSaysWithinItsDoubt` in `internal/call` loses and challenges our BYE.
