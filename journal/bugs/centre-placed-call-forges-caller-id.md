# A tenant's token can ring anybody with any caller ID, such as another tenant's number

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The one that is rung sees bank's number, though nobody at bank has called. The third tenant's record says so too.

**Cause.** internal/call/placed.go placed gives the stand-in `to` as its number, for the tenant's own phone, and the hunt follows that phone's forwards out of the tenant.

**Fix.** The first hunt of a placed call rings only the phone's own devices. It follows no forward, mailbox or 302.

**Test.** `TestAPlacedCallRingsOnlyItsPhone`. [The script](../../test/repro/centre-placed-call-forges-caller-id) has the steps.

**Cost.** A phone that is off and forwards to a mobile can no longer place calls through the API.
