# A placed call shows the customer an agent's private mobile number, in place of the phone's caller ID and despite `withhold`

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The customer's INVITE has the mobile's number in From, and no Privacy.

**Cause.** internal/call/placed.go placed lets the first hunt follow forwards, and placerAnswered dials with the Party of whichever leg won it.

**Fix.** The first hunt of a placed call rings only the phone's own devices. It follows no forward, mailbox or 302.

**Test.** `TestAPlacedCallRingsOnlyItsPhone`. [The script](../../test/repro/centre-forwarded-placed-call-shows-mobile) has the steps.

**Cost.** A phone that is off and forwards to a mobile can no longer place calls through the API.
