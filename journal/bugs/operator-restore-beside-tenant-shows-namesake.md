# A restore beside a tenant showed it a namesake's records

**Fixed.**

**Who found it.** A model that tested the fixes to provisioning and had written none of them.

**How it showed.** An operator applied his own YAML to a new cluster, and then restored. The tenant's token then listed the calls of an earlier tenant of that name. So it did after `--records-only`.

**Cause.** The fix for another cluster's export made a tenant that exists keep its own history of deletions. A restore still took such a cluster, so the backup's history was dropped.

**Fix.** A restore refuses a cluster whose tenant has another history than the backup's. `--records-only` refuses if the file has calls that such a tenant must not see.

**Test.** `TestATenantThatWasMadeByHandGetsNothingOfANamesakeFromABackup` and `TestNothingIsRestoredWhereItsOwnerWasDeleted`.

**Cost.** That operator must restore into an empty cluster. A member's `records.db` has no history, and is not checked.

**On the way.** Taking the date for the records alone was rejected, since a staging cluster's export would then hide a live tenant's calls.
