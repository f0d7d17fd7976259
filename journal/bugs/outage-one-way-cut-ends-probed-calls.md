# Our own probe ended calls in a cut of the way back

**Found by.** The model that fixed [cuts of the uplink](outage-long-uplink-cut-clears-live-calls.md), by adding a cut in one direction to its test.

**How it showed.** In `call`'s tests, ends that could hear the cluster and not be heard hung up after 32 s.

**Cause.** Their silence drew a re-INVITE. They accepted it, we could not hear that, and an end whose 200 has no ACK must hang up (RFC 3261 §13.3.1.4).

**Fix.** Every 12 s of a cut, a re-INVITE on UDP is acknowledged unseen and replaced by another. That also keeps its CSeq from outliving the end's transaction.

**Test.** The fault `deaf` of `TestNoFaultOfOursEndsACallThatTalksOrHolds`.
