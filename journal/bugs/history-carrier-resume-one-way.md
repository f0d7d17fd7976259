# A carrier that resumed with a new stream was never heard again

**Found by** a model that tested recorded calls against the promises and had written none of it.

**How it showed.** With no fault, a carrier's new stream that began within 100 ms of its resume was refused for the rest of the call.

**Cause.** A stream that is there when the latched one begins is taken for a leftover of another call. That moment was read from a field which a resume also sets.

**Fix.** The latch keeps the time at which its source began. A leftover is refused only if it fits the SDP worse, and the source has either displaced it or gone on for a second. So a last packet of an old stream no longer shuts out the new one.

**Test.** `TestCarrierIsFollowedToAStreamThatBeginsAtOnce`. The script is `test/repro/history-carrier-resume-one-way`.

**Cost.** A leftover that fits the SDP as well as the carrier's own stream can fill a pause. No packet tells the two apart, and before, whichever came first won for good.
