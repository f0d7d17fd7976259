# A needless move costs a distant carrier audio

**Open. Found by** a model that tested trunks and had written none of the code.

**How it shows.** With no fault, a distant carrier that is silent for some seconds loses 300 ms of the phone's speech, because its silence is taken for a cut. The script saw this: two re-INVITEs, and a gap of a round trip in what the carrier hears.

**Cause.** the onward anchor sends nothing until the 200 has come back (SpareSpec and moveOnward in internal/call/leg/audio.go), and the carrier has refused the old one since it had the offer. The move is only a guess of internal/call/leg/cut.go. It was read, and the control agrees.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/trunks-needless-move-costs-far-carrier-audio`, which is expected to fail.
