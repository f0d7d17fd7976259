# A carrier that sent audio after it had our BYE was billed too long

**Found by** a model that tested bills and had written none of the code.

**How it showed.** With no fault, legs were 3 to 4 s too long and had no doubt. Their 200s were late or lost, and their media ran on. It came with [the interval](../bills-as-intervals.md).

**Cause.** Audio was taken for proof that the end still lacked our BYE.

**Fix.** Any response to the BYE, such as 100 Trying, shows that the end has it. Without one, later audio counts only if a fault held the BYE up, or if it stops at one of the BYE's copies and the end accepts that. Otherwise the leg ends when the BYE left, with a doubt.

**What is left.** An end that has the first copy, says nothing, and stops its audio within 0.3 s of a later one is still billed until then. The cluster gets the same from one whose earlier copies were lost.

**Test.** `TestAudioAfterOurByeShowsThatTheEndLackedThatOnlyIfItStopsAtACopy` in `internal/call/liveness`.
