# An overloaded new holder gave 503 to a call that was already answered

**Found by** a model that tested the real system, as a lead.

**How it showed.** A caller got 503 for a copy of its INVITE, and then the 200.

**Cause.** The queue of an address's new holder knows nothing of the calls that the last one admitted. A ringing call is ended after such a refusal, but an answered one cannot be, since its caller may have had the 200.

**Fix.** For 8 s after a server gets an address, a call that its queue refuses is first looked for in the store. If it exists, its owner gets the copy.

**Test.** `TestANewHolderRefusesNoCopyOfACallThatExists`.

**Cost.** One read of the store for each such refusal, of which at most 8,192 are under way. That was not measured under load.
