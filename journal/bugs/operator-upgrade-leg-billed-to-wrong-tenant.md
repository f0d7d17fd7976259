# An upgrade put a leg in the wrong tenant's records

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** A call from one tenant to another's number was up during the upgrade from format 1. The caller's record had the other's carrier leg, and the other had no record.

**Cause.** Format 1 did not note the tenants that a call had reached, and the archive goes by that note alone.

**Fix.** Reading such a call makes the note from its legs. The caller appears as the public number that the leg was shown, or as anonymous. A leg that had left before the upgrade was stored without a tenant, and stays the caller's.

**Test.** `TestAFormat1CallThatReachedAnotherTenantIsInItsRecords`. The script is `test/repro/operator-upgrade-leg-billed-to-wrong-tenant`.

**Cost.** None.
