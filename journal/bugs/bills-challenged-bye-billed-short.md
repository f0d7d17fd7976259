# A carrier that challenged our BYE was billed only until the first

**Found by** a model that tested bills and had written none of the code.

**How it showed.** On slow disks its leg was 3 s short, with no doubt.

**Cause.** The bill of a talking end was closed as the first BYE left. The record's save then held up the answer to the challenge.

**Fix.** A cleared leg's bill stays open until the end answers our BYE, and lies between its last proof and that answer: see [the interval](../bills-as-intervals.md). The second BYE now leaves ahead of the record.

**Test.** The simulation's judge now holds each cleared leg to its end's own time. `TestEachLegLastedAsLongAsItsBillSaysWithinItsDoubt` in `internal/call` loses and challenges our BYE.
