# A call-back that was handed on before it rang was made twice

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The customer was dialled again while it talked to the colleague.

**Cause.** The transfer ended the call that owed the call-back, which left the ticket in its place.

**Fix.** Handing it on gives the ticket up.

**Test.** `TestACallbackThatIsHandedOnBeforeItRingsIsMade`. [The script](../../test/repro/centre-transferred-callback-made-twice) has the steps.

**Cost.** If the carrier then fails the call, the call-back is not made again.
