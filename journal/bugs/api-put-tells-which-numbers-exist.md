# A tenant could learn which numbers the cluster has

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** A PUT of a number without `tenant` gave 403 for another tenant's number, and 404 for a free one.

**Cause.** The number's owner was compared with the empty name before the tenant was looked up.

**Fix.** The tenant is looked up first.

**Test.** `TestATenantCannotTellAnothersNumberFromAFreeOne`.

**Cost.** None that is known.
