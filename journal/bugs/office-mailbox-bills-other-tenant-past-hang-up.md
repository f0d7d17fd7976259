# A tenant whose menu or mailbox has a call of another's is billed until the cluster handles the hang-up, not until that happened

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** acme's record is right. Beta's bills about 13 s for 4 s, with no doubt.

**Cause:** internal/call/scripted.go, endScript counts AnsweredMS up to s.Now, and not to the end of the leg's bill. internal/records/tenants.go, For bounds it only by the whole call's length, which helps only if that tenant was the first to answer.

**Fix.** The call keeps the times in which each other tenant had it, by a leg or by a script. The tenant's bill is their union, within the call's own. See [the design](../bills-by-arrival.md).

**Test.** `TestOtherTenantsMailboxIsBilledUntilTheByeCame`, and [the script](../../test/repro/office-mailbox-bills-other-tenant-past-hang-up).

**Cost.** It needs level 3. A call that was taken over below that level is billed as before. `reached` has two more fields.
