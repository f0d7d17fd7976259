# A tenant's stream says `call.ended`, and then `call.started` again, each time that a call from another tenant moves on to its next phone

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** acme's stream has three `call.started` and three `call.ended` with one `call_id`, for a call that never left acme.

**Cause, as read in the code:** internal/call/events.go addFacts counts a reached tenant as live only while it has a ringing or talking leg, and between two targets of its hunt it has none.

**Test.** [The script](../../test/repro/centre-event-ends-call-that-rings-on) has the steps, and is expected to fail.
