# A held end heard another tenant's music

**Found by** a model that tested the call features and had written none of it, as a lead.

**How it showed.** In a call between tenants, the called tenant's phone held, and the caller heard its own tenant's music.

**Cause.** The music was chosen once, for the tenant of the call.

**Fix.** A phone that holds has its own tenant's music played.

**Test.** `TestHeldEndHearsTheMusicOfTheTenantThatHolds`.

**Cost.** None.
