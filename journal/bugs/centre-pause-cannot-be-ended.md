# The pause of a tenant that has left a call cannot be ended

**Found by** a model that tested queues, recordings and rooms and had written none of the code.

**How it showed.** A tenant pauses another tenant's call to it, and transfers it back. Both then ask to resume. The one that had left got 409. The other got 200, and nothing more was recorded.

**Cause.** Only its own tenant could end a pause, and only while it had an end in the call.

**Fix.** A resume also ends the pauses of tenants that have left. Their leaving alone still ends none.

**Test.** `TestAnotherTenantsPauseCanBeEndedOnlyOnceThatHasLeft`. The script is `test/repro/centre-pause-cannot-be-ended`.
