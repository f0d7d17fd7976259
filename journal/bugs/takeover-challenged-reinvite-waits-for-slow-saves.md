# A carrier's challenge to a re-INVITE waited for slow saves

**Found by** a model that tested takeovers on slow disks, and had written none of the code.

**How it showed.** With syncs of 2 s, a carrier had the heir's re-INVITE 7 s after the loss, and the one with credentials after 16 to 25 s.

**Cause.** A call takes no message while it waits for a save. The 407 waited behind the saves of evidence and of digits, although its answer needs none.

**Fix.** Twice a second the owner answers the challenges that wait for a busy call, as it already sent overdue ACKs. The offer has been sent before, and an heir's CSeq is higher anyway.

**Wrong guess.** The first version did that only for a call that was settled. One that owes a digit its answer is not, and still waited 4 to 6 s.

**Test.** `TestAChallengeThatWaitsForItsStepIsAnsweredOnce`.
