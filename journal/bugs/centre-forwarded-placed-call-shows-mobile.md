# A placed call shows the customer an agent's private mobile number, in place of the phone's caller ID and despite `withhold`

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** The customer's INVITE has the mobile's number in From, and no Privacy.

**Cause, as read in the code:** internal/call/placed.go placed lets the first hunt follow forwards, and placerAnswered dials with the Party of whichever leg won it.

**Test.** [The script](../../test/repro/centre-forwarded-placed-call-shows-mobile) has the steps, and is expected to fail.
