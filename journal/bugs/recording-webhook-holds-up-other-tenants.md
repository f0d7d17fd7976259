# One tenant's slow recording webhook held up the others'

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** Another tenant's webhook came after 199 of the 200 requests to a receiver that took 4 s for each.

**Cause.** A round took the items in order, and waited for a free sender.

**Fix.** A tenant has at most 16 of a member's 32 senders. A round waits a quarter of a second for those in all, and then passes over that tenant's items.

**Test.** `TestASlowWebhookHoldsUpNoOtherTenants`.

**Cost.** A lone tenant's backlog at a slow receiver takes twice as long. Two such tenants can still fill the senders for one request's time.
