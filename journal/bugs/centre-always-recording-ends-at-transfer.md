# An `always` recording that has gone on through one transfer ends at an attended one, if the phone sends its REFER on the consultation

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** Nothing that the customer says afterwards is in any recording.

**Cause, as read in the code:** internal/call/recorders.go absorb takes over Asked, Demanded and Paused, but not Always.

**Test.** [The script](../../test/repro/centre-always-recording-ends-at-transfer) has the steps, and is expected to fail.
