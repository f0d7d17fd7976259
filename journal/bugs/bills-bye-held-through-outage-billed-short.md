# A BYE that waited through an outage was taken to have left before it

**Found by** a model that tested bills and had written none of the code.

**How it showed.** Carriers talked on for 10.7 s, and their legs lacked that time, with no doubt.

**Cause.** The BYE counted as gone once its step was saved, though a server without a lease sends nothing.

**Fix.** A cleared leg's bill stays open until the end answers our BYE, and lies between its last proof and that answer: see [the interval](../bills-as-intervals.md).

**Test.** The simulation's judge now holds each cleared leg to its end's own time. `TestEachLegLastedAsLongAsItsBillSaysWithinItsDoubt` in `internal/call` loses and challenges our BYE.
