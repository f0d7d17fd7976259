# A transfer asked the carrier to bill a stranger's number

**Found by** a model that tested calls and had written none of their code.

**How it showed.** A tenant had a `caller_id` only on its phone. When that phone transferred an outside caller to an outside number, `P-Asserted-Identity` had the caller's number, and no header had one of the tenant.

**Cause.** `Present` went from the tenant's caller ID straight to the transferee's number. A feature server's call for an outside party did the same.

**Fix.** `billable` next tries the transferor's caller ID, and then the tenant's numbers. Only a tenant that has none asserts the caller's.

**Test.** `TestCarrierIsAskedToBillANumberOfATenantWithoutACallerID`, and `test/repro/calls-transfer-asserts-strangers-number`.

**Cost.** Without any caller ID, such a call reads through its tenant's numbers.
