# A call-back shows and asserts the number that was dialled, even when that has become another tenant's

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** acme's call has the other tenant's number in From and in P-Asserted-Identity, which the carrier bills.

**Cause.** internal/call/callback.go callbackTaken uses Request.Dialled without asking whose it is now.

**Fix.** A call-back forgets the dialled number unless its tenant still has that.

**Test.** `TestACallbackShowsNoNumberThatItsTenantHasLost`. [The script](../../test/repro/centre-callback-shows-moved-number) has the steps.
