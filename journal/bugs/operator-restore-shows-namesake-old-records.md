# A restore showed a tenant its namesake's records

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** After a restore, a tenant's token read the records of an earlier, deleted tenant of its name.

**Cause.** The times of deletion were in no export, and so in no backup.

**Fix.** A complete export has them as `former_tenants`. A backup of an earlier build lacks them, and nothing in it tells two namesakes apart. Names that were free when it was made are covered by [the fix for the upgrade](operator-upgrade-shows-namesake-old-records.md).

**Test.** `TestARestoreKeepsANamesakesRecordsApart`. The script is `test/repro/operator-restore-shows-namesake-old-records`.

**Cost.** One more field in the complete export, if a tenant has ever been deleted.
