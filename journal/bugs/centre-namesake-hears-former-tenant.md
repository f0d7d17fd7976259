# A deleted tenant's namesake can supervise and record its live calls

**Found by** a model that tested queues, recordings and rooms and had written none of the code.

**How it showed.** A tenant is deleted during a call, and another is given its name. That one dials *33, and the old call is transferred. The new tenant heard the old one's customer, and its token downloaded a recording of that customer.

**Cause.** Supervisors and recorders knew a call's tenant only by its name.

**Fix.** A call that has outlived a tenant takes no supervisor and begins no recording for that name. A party of such a tenant's room is removed at its next step, since a moderator's `*2` would otherwise lock the namesake's room and give it the old mix. That part was shown only in the Go test.

**Test.** `TestANamesakeNeitherSupervisesNorRecordsAFormerTenantsCall` and `TestAFormerTenantsModeratorCannotLockANamesakesRoom`. The script is `test/repro/centre-namesake-hears-former-tenant`.
