# A tenant's stream says `call.ended`, and then `call.started` again, each time that a call from another tenant moves on to its next phone

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** acme's stream has three `call.started` and three `call.ended` with one `call_id`, for a call that never left acme.

**Cause.** internal/call/events.go addFacts counts a reached tenant as live only while it has a ringing or talking leg, and between two targets of its hunt it has none.

**Fix.** A call stays at a tenant while its hunt has an open branch there.

**Test.** `TestACallStaysAtATenantWhileItsPhonesRingInTurn`. [The script](../../test/repro/centre-event-ends-call-that-rings-on) has the steps.
