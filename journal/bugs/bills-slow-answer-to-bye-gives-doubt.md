# A carrier that was slow to answer our BYE had a doubt of 34 s

**Found by** a model that tested bills and had written none of the code.

**How it showed.** It had paused once, stopped its audio at our BYE, and answered that after 3 s. There was no fault, and the bill was right.

**Cause.** The record waited only 2 s once the audio had stopped, although the stop of an end that pauses is no witness.

**Fix.** Such an end gets the whole 8 s. If it accepts the BYE, a stop within 0.25 s of when that left dates its leaving.

**What is left.** A silent end that never answers our BYE has a doubt of about 41 s. On a connection the kernel's ACK could narrow that, but it may be a proxy's.

**Test.** `TestEndThatPausesAndIsSlowToAcceptOurByeLeftIfItsAudioStoppedAtThat` in `internal/call/liveness`.
