# A joining member that was removed took records along

**Found by** a model that tested the fixes of the store and had written none of them.

**How it showed.** After a force, a former member returned and began to merge its records back. `members remove` took it at once, and the cluster had at most 4,000 of 60,000 records.

**Cause.** [A fix that let a joining member be removed](store-joining-member-cannot-be-removed.md) passed by the wait for the records, which covers only listed members.

**Fix.** That fix is undone. No release had it.

**Test.** `test/repro/store-removed-joiner-takes-records-along`. It has no Go test.

**Cost.** A member that is stuck in joining cannot be removed.
