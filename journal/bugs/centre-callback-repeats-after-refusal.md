# A customer whose screening refused a call-back was called again and again

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** After 607 or 608 it was dialled about every 13 s.

**Cause.** Those counted as a carrier's failure.

**Fix.** They count as 603 does. A 403 still keeps the call-back, since carriers give it for our own account.

**Test.** `TestACallbackThatItsCallersScreeningRefusesIsMade`. [The script](../../test/repro/centre-callback-repeats-after-refusal) has the steps.

**Cost.** Any call that is so refused now gets 603 and the cause `busy`, and not 502 and `failed`.
