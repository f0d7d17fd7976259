# An heir stayed on the source from before a hold

**Found by** a model that tested recorded calls against the promises and had written none of it.

**How it showed.** A phone behind NAT resumed with a new port and SSRC, its server was lost, and the call was silent both ways for good.

**Cause.** The store had the latched source but not how firm it was, and an heir took it for final.

**Fix.** The call counts resumes, and that count is saved with the resume itself. The anchor reports for which count its source holds, whether it has settled or is doubted, and who may win it back. An heir starts from that state, and loosens it if the count has moved on. A source from before a hold now also gives way to one that fits the SDP worse, as when a NAT kept the phone's port at first and later did not.

**Test.** `TestHeirFollowsAsTheOldHolderWould`, `TestPhoneResumesOnAPortThatFitsWorse` and `TestEachResumeIsSavedForTheAnchorsHeir`. The script is `test/repro/history-resume-then-crash-no-audio`.

**Cost.** A call with a phone on plain RTP has one more save, which nothing waits for, once that phone has talked for a second after the answer or a resume. Carriers and encrypted ends have none.

Loosening every inherited source would need no save, but would let a neighbour take a silent phone's audio after each takeover.
