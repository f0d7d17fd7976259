# A call-back that was handed on before it rang was made twice

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The customer was dialled again while it talked to the colleague.

**Cause.** The transfer ended the call that owed the call-back, which left the ticket in its place.

**Fix.** The transfer waits until the call-back rings. The first fix gave the ticket up at once, which [lost it if the carrier then failed](centre-transferred-callback-lost.md).

**Test.** `TestACallbackThatIsHandedOnBeforeItRingsIsMade`. [The script](../../test/repro/centre-transferred-callback-made-twice) has the steps.
