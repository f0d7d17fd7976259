# A late copy of a request undid a token's revocation

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** The copy of a `POST /v1/tokens` got a second token, which worked.

**Cause.** Only the token's own entry remembered the request, and the revocation deleted it.

**Fix.** The request leaves a receipt for a day, as a change does. A copy that finds the receipt and no token gets 409.

**Test.** `TestNoCopyOfARequestUndoesARevocation`.

**Cost.** Issuing a token takes one more read of the store.
