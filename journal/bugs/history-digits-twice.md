# Keypad digits were played twice after a crash

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A carrier sent 1234 by INFO, the call's owner was killed, and the callee got 12341234.

**Cause.** The carrier's server replays the last 5 s of messages to an heir. An INFO asked for no save, so the heir took each for new.

**Fix.** An answer leaves only after a save, unless an heir would give the same one and do nothing more. So a digit and every refusal are saved first. A leg keeps its last 64 answers, and the CSeqs of its last 64 re-INVITEs; with 4, an older replay got 500 after its 200.

**Test.** `TestDigitsThatAreReplayedToAnHeirArriveOnce` and `TestReplayedReinviteGetsNoSecondAnswer`. The script is `test/repro/history-digits-twice`.

**Cost.** One write for each INFO digit, which delays it by that write. Digits in the audio cost nothing. A stored call grows by up to about 1 KB for an end that makes many requests.

**Rejected.** The holder could leave out of its replay what it has seen answered. That needs no write, but an end whose 200 was lost repeats its request to the heir all the same.
