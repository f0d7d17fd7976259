# A copy of a REFER gets 481 once its transfer is made

**Found by** a model that tested the fixes of calls, and had written none of them.

**How it showed.** A phone on UDP sent its REFER again after 0.5 s, as it does when the 202 is lost. The transfer had been made by then, and the copy got 481. The phone had already had the NOTIFY of the success and its BYE, so at worst it shows a failure that was none.

**Cause.** The transferor's leg is removed as soon as its BYE is answered, and the responses that it keeps for copies go with it.

It is open.

**Test.** `test/repro/calls-refer-copy-gets-481`.
