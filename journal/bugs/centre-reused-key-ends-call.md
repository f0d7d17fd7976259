# An Idempotency-Key that a call has used for one order is accepted for another, if either is a DELETE or the order that placed it

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** Both get 200 and are carried out.

**Cause, as read in the code:** internal/operation/admin/calls.go hangUp never gives the call its key, and internal/call/placed.go placed does not add to Orders.

**Test.** [The script](../../test/repro/centre-reused-key-ends-call) has the steps, and is expected to fail.
