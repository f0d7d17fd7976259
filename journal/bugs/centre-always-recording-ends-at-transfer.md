# An `always` recording that has gone on through one transfer ends at an attended one, if the phone sends its REFER on the consultation

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** Nothing that the customer says afterwards is in any recording.

**Cause.** internal/call/recorders.go absorb takes over Asked, Demanded and Paused, but not Always.

**Fix.** The call that goes on takes over `Always` too.

**Test.** `TestAnAlwaysRecordingOutlastsAReferOnTheConsultation`. [The script](../../test/repro/centre-always-recording-ends-at-transfer) has the steps.
