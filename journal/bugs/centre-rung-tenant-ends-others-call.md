# A tenant whose phone merely rings can, by DELETE, cut off another tenant's customer from that tenant's agent or queue

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** acme's customer and agent get BYE, or its waiting caller is thrown out of the queue. acme's record has the cause `operator`.

**Cause, as read in the code:** internal/operation/admin/calls.go hangUp passes no tenant on, and HangUp in internal/call/step.go ends the whole call.

**Test.** [The script](../../test/repro/centre-rung-tenant-ends-others-call) has the steps, and is expected to fail.
