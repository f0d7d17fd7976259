# A callee that sent its ringing tone without a description had a needless doubt

**Found by** a model that tested bills and had written none of the code.

**How it showed.** With no fault, a right bill had a doubt as long as the ringing. It came with [the doubt for a lost 200](bills-lost-200-short-without-doubt.md).

**Cause.** Any audio before such a 200 on a connection counted as a sign that the 200 had been held up. So did audio after which the callee had rung again.

**Fix.** Only audio counts that began after the last provisional response, on UDP, and within 0.2 s of a retransmission's gap. A connection's stalls are known by its keep-alives.

**What is left.** On UDP, about one in ten of such a callee's long rings fits the timer by chance, unless it rings again. The cluster gets the same from a callee whose 200 is lost, so both have the doubt.

**Test.** `TestAudioBeforeACalleesOnlyDescriptionShowsThatIts200WasLost` in `internal/call/liveness`.
