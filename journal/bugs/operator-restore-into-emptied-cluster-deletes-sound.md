# A restore into an emptied cluster lost all sound

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** `restore` succeeded, and the cluster deleted the messages, greetings and recordings at once.

**Cause.** Emptying the cluster dated a deletion, so the backup's notes passed for those of a deleted namesake.

**Fix.** `restore` compares what was deleted under the names of the backup's tenants, and refuses before it changes anything.

**Test.** `TestNothingIsRestoredWhereItsOwnerWasDeleted`.

**Cost.** The operator must make a new cluster.

**On the way.** Lowering the date was rejected, since the deleted tenant's records and notes could then come back.
