# A tenant's only setting was ignored if it had its default

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** `apply` reports success and changes nothing when a tenant's only setting in the file is `allow: []`, `require_encryption: false` or `max_calls: 0`.

**Cause.** directory.edit.file (edit.go) tells "no settings" by comparing with the zero Tenant, and omitempty has dropped the empty list on the way.

**Fix.** A file now notes which tenants give any setting, whatever its value, and the change carries that to the cluster.

**Test.** `TestASettingThatAFileGivesAsItsDefaultReachesTheCluster` and `TestASettingThatIsGivenAsItsDefaultIsSet`. The script is `test/repro/operator-apply-ignores-lone-default-setting`.
