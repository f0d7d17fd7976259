# A supervisor whose phone has `record: never` is recorded when it joins an incoming call

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** Its speech is in the file.

**Cause, as read in the code:** internal/call/seats.go seat marks only a room's parties as media.Unrecorded, and the customer's anchor records the mix that it hears.

**Test.** [The script](../../test/repro/centre-excluded-supervisor-is-recorded) has the steps, and is expected to fail.
