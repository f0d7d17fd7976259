# After a crash, a transfer's target got no more PRACKs

**Found by** a model that checked its record of requests against the promises and had written none of the code.

**How it showed.** A carrier that had sent several reliable responses got no PRACK for its next, and the transfer failed.

**Cause.** Only a reliable response with SDP was saved, so the heir waited for an RSeq that had come long before.

**Fix.** Every reliable response of a transfer's target is saved before its PRACK.

**Test.** `TestTargetsReliableResponsesAreAcknowledgedThroughATakeover`. The script is `test/repro/calls-transfer-prack-lost-in-takeover`.

**Cost.** One write for each.
