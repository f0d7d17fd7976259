# A tenant whose menu or mailbox has a call of another's is billed until the cluster handles the hang-up, not until that happened

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** acme's record is right. Beta's bills about 13 s for 4 s, with no doubt.

**Cause, as read in the code:** internal/call/scripted.go, endScript counts AnsweredMS up to s.Now, and not to the end of the leg's bill. internal/records/tenants.go, For bounds it only by the whole call's length, which helps only if that tenant was the first to answer.

**Test.** [The script](../../test/repro/office-mailbox-bills-other-tenant-past-hang-up) has the steps, and is expected to fail.
