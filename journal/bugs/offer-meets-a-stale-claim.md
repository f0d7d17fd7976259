# A drained server's call was left without an owner

**Found by** the simulation, in seed 70010071.

**How it showed.** A call's BYE got no response, its other end was never cleared, and it had no record.

**Cause.** A draining server offered the call, took it back when its heir was lost, and offered it again, all within 200 ms. Each offer is followed 500 ms later by a claim of the server's own, in case nobody else has taken the call.
The claim for the first offer was stale, and was still waiting for the ledger when that for the second was due. A server dropped any bid for a call that had a claim pending, and nobody repeats an offer.
No other server takes a call whose owner lives, so it would have stayed so until that server stopped.

**Fix.** A bid for a later version of the call waits for the pending claim's answer, and is then placed. Only the latest waits, so the queue holds one.

**What else I considered.** Repeating the claim until the ledger names another owner would cost a read for each call of every drain, and would not help an heir whose own stale claim hides the offer.

**Tests.** `TestABidForALaterVersionWaitsForAStaleClaim`. The seed is in `TestSeedsThatOnceFailed`, but the fix changes its random delays, so it shows less.
