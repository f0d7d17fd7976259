# A recording that begins after the caller has transferred the call has the callee on the left channel

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The customer, who is the callee and the recording's `to`, is on the left.

**Cause.** internal/call/recorder.go recorder.seat knows the sides only from its own earlier seating, and the pair after a transfer begins with the transferee.

**Fix.** From level 3 a call stores on which side each transfer has left the transferee.

**Test.** `TestALateRecordingKeepsEachSidesChannel`. [The script](../../test/repro/centre-callee-on-callers-channel) has the steps.
