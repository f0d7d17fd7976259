# A moved number stays a caller ID of its former tenant

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** A tenant gave a phone one of its numbers as caller ID. `import numbers --move-numbers` gave that number to another tenant without a warning. The phone then showed it to 911, and the call back rang the other tenant.

**Cause.** `provision/directory` checks a caller ID only as a tenant sets it. It does not count as a reference to the number, and `callback.go` warns of nothing.

It is open.

**Test.** `test/repro/api-moved-number-stays-callers-id`.
