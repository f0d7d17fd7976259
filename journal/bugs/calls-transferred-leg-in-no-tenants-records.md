# A transferred leg was in no tenant's records

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** After an attended transfer, a carrier's leg is missing from the records of the tenant that pays for it.

**Cause.** call/transfer.go join copies the other record's Reached but never adds that record's own tenant, so archive.addReached does not index the call under it, and Record.For hides the leg from the others.

**Fix.** A call that takes in another's legs also takes in its tenants, each with the direction that it saw.

**Test.** `TestALegThatJoinsAnotherTenantsCallStaysInItsPayersRecords`. The script is `test/repro/calls-transferred-leg-in-no-tenants-records`.

**Cost and what failed.** An entry of `reached` in a record may now have a `direction`.
