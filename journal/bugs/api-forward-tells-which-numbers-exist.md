# The refusal of a barred forward told a tenant which foreign numbers the cluster has

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** A tenant that may not call abroad set a forward. It got 200 for another tenant's British number, and 422 for a free one.

**Cause.** `DeadEnd` passed every number of the cluster before it asked about barring.

**Fix.** For a tenant's token, the forward is judged as if the other tenant were not there. Accepting both would have brought back the dead ends that the page saved. A call to such a number still goes through, so a tenant can still learn of it by ringing it.

**Test.** `TestAForwardTellsATenantNothingOfOthersNumbers`. [The script](../../test/repro/api-forward-tells-which-numbers-exist) has the steps.

**Cost.** Only the operator can set a new forward to another tenant's number that would be barred outside. Stored ones stay.
