# An Idempotency-Key that a call has used for one order is accepted for another, if either is a DELETE or the order that placed it

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** Both get 200 and are carried out.

**Cause.** internal/operation/admin/calls.go hangUp never gives the call its key, and internal/call/placed.go placed does not add to Orders.

**Fix.** A placed call notes its own key among its orders. From level 3 a DELETE with a key is an order like any other.

**Test.** `TestAKeyServesOneOrder`. [The script](../../test/repro/centre-reused-key-ends-call) has the steps.
