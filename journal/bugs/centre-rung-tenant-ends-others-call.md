# A tenant whose phone merely rings can, by DELETE, cut off another tenant's customer from that tenant's agent or queue

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** acme's customer and agent get BYE, or its waiting caller is thrown out of the queue. acme's record has the cause `operator`.

**Cause.** internal/operation/admin/calls.go hangUp passes no tenant on, and HangUp in internal/call/step.go ends the whole call.

**Fix.** From level 3 a tenant's DELETE is an order that names the tenant. It ends the call only if the tenant has a party or a script in it. Otherwise it fails that tenant's branches of the hunt.

**Test.** `TestATenantThatIsOnlyRungEndsOnlyItsOwnPart`. [The script](../../test/repro/centre-rung-tenant-ends-others-call) has the steps.

**Cost.** A tenant whose parties have all left a call between two others gets 409.
