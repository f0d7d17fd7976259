# The lab reported other calls' audio by its own fault

**Found by** a model that tested the system's limits and had written none of the code.

**How it showed.** With one address for all endpoints, a sound cluster had 52 such reports in 8,228 calls. These explain most of the 392 and 794 of [the runs on separate machines](../where-the-time-goes.md).

**Cause.** The lab took its ports in turn, which gives no rest to one that is freed just before its turn. The cluster still sent the last call's audio there until it had the BYE.

**Fix.** A port rests for 32 s. If none has, the one that was freed first is taken. The simulation keeps the old order, since it has no audio and must not read the real clock.

**Test.** `TestAPortThatIsFreedJustBeforeItsTurnRests`. The script is `test/repro/lab-reused-ports-report-other-calls-audio`.
