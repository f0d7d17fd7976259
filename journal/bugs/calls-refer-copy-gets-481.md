# A copy of a REFER got 481 once its transfer was made

**Found by** a model that tested the fixes of calls, and had written none of them.

**How it showed.** A phone on UDP sent its REFER again after 0.5 s, as it does when the 202 is lost. The transfer had been made by then, and the copy got 481. The phone had already had the NOTIFY of the success and its BYE, so at worst it showed a failure that was none.

**Cause.** The transferor's leg is removed as soon as its BYE is answered, and the responses that it keeps for copies go with it. The same held for the last INFO, UPDATE, PRACK, NOTIFY or CANCEL of any leg.

**Fix.** The holder of the end's address, through which every response leaves, remembers those final responses for 32 s. It sends the first one in place of a 481 for the same transaction (`holder.Responses`).
Keeping the leg instead would have kept calls in the store, and drains waiting, for 32 s longer. If the address moves between the lost response and the copy, and the leg is gone too, the copy still gets 481.

**Test.** `TestACopyOfARequestGetsTheSameResponseOnceItsLegIsGone`, and `test/repro/calls-refer-copy-gets-481`.

**Cost.** A server keeps up to 16,384 responses in memory, none of them to INVITE or BYE. No format changes.
