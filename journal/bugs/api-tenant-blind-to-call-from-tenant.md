# A tenant did not see a live call from another tenant

**Found by** a model that tested the API and had written none of it.

**How it showed.** A tenant's token neither listed nor could end a call from another tenant, though it paid for the carrier's leg.

**Cause.** A live call's summary had only the caller's tenant.

**Fix.** The summary also has the call as it looks to each other tenant with a leg in it. `TestATenantIsSentNothingOfAnother` plants marked names and numbers in one tenant, and searches the answer to every operation for them. `test/repro/api-tenant-is-sent-marks` searches the lists during real calls.

**Test.** `TestALiveCallShowsEachTenantItsOwnPart` and `TestATenantSeesAndEndsACallFromAnotherTenant`. The script is `test/repro/api-tenant-blind-to-call-from-tenant`.

**Cost.** About 100 bytes more for each save of a call between tenants.
