# A lost owner's 200 to a BYE followed the claim

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/takeover-old-reply-to-bye-follows-the-claim`. A large run of two sites had shown it first.

**How it showed.** A phone on TLS hung up just before its call's owner was lost, and got that owner's 200 three seconds after the callee had heard from the heir.

**Cause.** The heir asked only the holders of the call's present ends what was undelivered. The step that takes a BYE drops its leg.

**Fix.** The stored call also names every other address from which its owner has written. See [one barrier between owners](../one-barrier-between-owners.md).

**Test.** `TestNothingIsWrittenToAConnectionThatAnHeirWouldNotAskAbout`, `TestNoCallIsClaimedWithoutItsHoldersWord` and `model/delivery.pml`.
