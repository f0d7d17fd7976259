# A stall just after an answer cleared phones behind NAT

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/gray-stall-after-answer-clears-nat-phones`.

**How it showed.** All machines stood still for 7 s, from 0.2 s after six answers. Five or six of the calls ended with `audio_lost`.

**Cause.** An end whose audio has nowhere to go for 5 s is given up. The first report after the stall came before the phone's packets were read, and counted the stall.

**Fix.** Only time in which the anchor listened counts, which each report already gives.

**Test.** `TestAnEndIsNotGivenUpAsUnfoundForATimeInWhichNobodyListened`.
