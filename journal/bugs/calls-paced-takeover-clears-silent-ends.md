# Saved calls were hung up while they waited for their carrier's turn

**Found by** a model that tested phones and carriers, and had written none of the code.

**How it showed.** A carrier had `reinvites_per_s: 1`, sent no audio, and ignored OPTIONS in a dialog. After a crash, 64 of 95 calls got BYE before their re-INVITE.

**Cause.** OPTIONS may go ahead of a re-INVITE that waits for its turn. Once one was ignored, the next request of any kind decided whether the end was there, and that was another OPTIONS.

**Fix.** OPTIONS never decides.

**Test.** `TestSilentCarrierThatIgnoresOptionsStaysUntilItsTurn`.

**Cost.** A carrier's end that has really gone, and for which nothing answers, is cleared only 32 s after its turn.
