# A call-back shows and asserts the number that was dialled, even when that has become another tenant's

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** acme's call has the other tenant's number in From and in P-Asserted-Identity, which the carrier bills.

**Cause, as read in the code:** internal/call/callback.go callbackTaken uses Request.Dialled without asking whose it is now.

**Test.** [The script](../../test/repro/centre-callback-shows-moved-number) has the steps, and is expected to fail.
