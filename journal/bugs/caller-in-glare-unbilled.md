# A caller that answered only 491 was not billed

**Found by** harsh seed 39170 of the simulation, once trunks were probed at their start.

**How it showed.** A power cut lost the save that held a caller's ACK. For 13 s after it, the caller answered each re-INVITE with 491, because one of its own was pending. The bill began only after that, 10 s late.

**Cause.** No refusal counted as a sign that the caller had the answer. A caller that still waits for our 200 answers 491 too.

**Fix.** A 491 counts once three copies of the 200 have gone unacknowledged. A caller that was waiting would have acknowledged one of them.

**Test.** That seed, in `TestHarshSeedsThatOnceFailed`.

**A second bug.** A tester saw a caller billed 15 s that had cancelled, took no 200, and answered 491. A 491 now counts only from a caller that has sent no CANCEL, and only from where the 200 is sent.
`TestCallerThatHasCancelledIsNotBilledForIts491` shows the first. The tester's own run was not repeated.

**Cost.** If all three copies are lost and the re-INVITE is not, the bill begins too early by the wait for the next copy.
