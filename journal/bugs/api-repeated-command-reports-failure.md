# A command that was repeated at a second node reported failure

**Found by** a model that tested the API and had written none of it.

**How it showed.** It was a lead, which a test confirmed for `token create`. When the first node died before it answered, the second said that the name was taken, and nobody had the token. `token revoke` and `hangup` would get 404 in the same way.

**Cause.** The second node could not tell the first copy's effect from somebody else's.

**Fix.** `token create` sends an `Idempotency-Key`, from which any node can make the same token again. The other two look the thing up first, and then take its absence for success. So a mistyped name is still refused.

**Test.** `TestACommandWhoseAnswerIsLostReportsWhatHappened`.

**Cost.** One more request for `token revoke` and `hangup`. A stored token has a salt.
