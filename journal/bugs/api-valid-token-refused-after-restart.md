# A valid token was called wrong

**Found by** a model that tested the API and had written none of it.

**How it showed.** A node that restarted without a majority answered 401 to every issued token, and logged a failed login. So could any node in the moment after a token was issued.

**Cause.** The node took its own copy of the tokens for complete, even before it had loaded it.

**Fix.** A well-formed token that the node does not know is looked up in the store. If that does not answer, the node gives 503 and logs no failed login.

**Test.** `TestOnlyTheStoreCanSayThatATokenIsWrong`. The script is `test/repro/api-valid-token-refused-after-restart`.

**Cost.** Wrong tokens cost the store one read at a time for each node. In an outage they get 503 after 1.5 s.
