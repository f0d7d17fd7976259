# `silent_ms` left out the time that a hook took

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** After a crash with a hook of 3 s, both ends heard nothing for 3.1 s, and the record said 100 ms.

**Cause.** A call's outage ended with its claim.

**Fix.** [The account of a slow draw](history-slow-hook-bills-late-bye.md) says whether a giver passed the audio on. If none did, the time counts as silence.

**Test.** `TestSilenceCountsTheTimeThatAHookTakesAfterACrash`. The script is `test/repro/history-slow-hook-silence-not-recorded`.

**Cost.** None beyond that fix's.
