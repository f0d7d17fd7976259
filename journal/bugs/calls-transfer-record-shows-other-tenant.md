# A transfer's record showed another tenant's extension

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** After a transfer, a tenant's records show another tenant's extension, and even its whole leg.

**Cause.** call/transfer.go join and pickup.go join write the target's extension into Transfer.To. join does not add the other call's tenant to Reached, and archive.tenantsView filters only records that have some.

**Fix.** A transfer names its target as the transferor's tenant knows it, which for another tenant's party is the public number.

**Test.** `TestATransferShowsNothingOfAnotherTenant`. The script is `test/repro/calls-transfer-record-shows-other-tenant`.
