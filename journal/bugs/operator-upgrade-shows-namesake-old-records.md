# A tenant read the records of a namesake from before the upgrade

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** A tenant was deleted under format 1. One of the same name, made after the upgrade, listed its records.

**Cause.** Format 1 did not store the time of a deletion.

**Fix.** When a tenant is added whose name has records and no time of deletion, that moment counts as one. Hiding all that came before every tenant's creation was rejected: records that are restored later would vanish from their own tenant. A restore and a cluster's first change are exempt, since archives can outlive the provisioning.

**Test.** `TestANamesakeSeesNoRecordOfATenantWhoseDeletionWasNotDated`. The script is `test/repro/operator-upgrade-shows-namesake-old-records`.

**Cost.** One query for each new tenant, and 1.5 s at most for a change. A tenant that is added again after a loss of the provisioning sees its old records only if it is in the first change.
