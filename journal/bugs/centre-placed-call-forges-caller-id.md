# A tenant's token can ring anybody with any caller ID, such as another tenant's number

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** The one that is rung sees bank's number, though nobody at bank has called. The third tenant's record says so too.

**Cause, as read in the code:** internal/call/placed.go placed gives the stand-in `to` as its number, for the tenant's own phone, and the hunt follows that phone's forwards out of the tenant.

**Test.** [The script](../../test/repro/centre-placed-call-forges-caller-id) has the steps, and is expected to fail.
