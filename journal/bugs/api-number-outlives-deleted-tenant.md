# A number outlived its tenant

**Found by** a model that tested the API and had written none of the code.

**How it showed.** A change that has a number's row and also deletes its tenant leaves the number behind, still sending calls to a carrier.

**Cause.** provision/directory/rows.go, numberRow does not name the tenant, and edit.go, delete removes only the base's numbers.

**Fix.** A change that gives a tenant a number and also deletes the tenant no longer leaves the number behind.

**Test.** `TestANumberDoesNotOutliveItsTenant`. The script is `test/repro/api-number-outlives-deleted-tenant`.
