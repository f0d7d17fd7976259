# The heir of an emergency call fenced itself, if it had taken the INVITE for a new call

**Found by** a model that tested bills on a real cluster with slow disks. A healthy server logged `this server owns a call that it cannot run, and so fences itself`, five seconds after another had been killed.

**How it showed.** The call was a 911 call whose owner died just after its first save. Its heir was replaced too, with all its calls, and the service's answer reached the caller 2.6 s late.

**Cause.** The caller repeated its INVITE, and the heir began a new call with it. That admission went into a line of the spool, which keeps an emergency call's writes in order and gives each the version that the last one left.
The heir then claimed the true call, and dropped the new one. But the line stayed until the ledger had refused the admission. The true call's first save joined it, was sent as an admission too, and was refused.

I first looked for the cause in repeated batches and in background saves, and a simulation of 200 ordinary calls showed nothing. Only the call's record told that it was a 911 call.

**Fix.** A claim that is won ends any line of that call, in a takeover or a handover. The old line's writes are refused by themselves, and nothing follows from that.

**Test.** `TestAnHeirThatHasBegunAnEmergencyCallAnewStillSavesIt` in `internal/sim`. Without the fix the call is taken over twice.
