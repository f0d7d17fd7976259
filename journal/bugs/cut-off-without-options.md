# A server whose ends ignore OPTIONS was never replaced when cut off

**Found by.** A model that read the code of `health.Reach`, and had written none of it.

**How it showed.** Where no end answers a probe, no server believes another that says that it is cut off, so the calls stay silent.

**Cause.** Probes were the only test of the way to the phones.

**Fix.** In such a cluster, [audio that stops](fence-audio-ports-blocked.md) is enough for a server to give a floating address up.

**Test.** `TestProbesJudgeASilenceOnlyWhereSomeAreAnsweredAndTheyStopToo` and `TestAServerWhoseAudioPortsAreBlockedGivesItsAddressUp`. On three real servers, behind a switch that dropped every OPTIONS, the worst silence was 2,642 ms.

**Cost.** If such a cluster loses all its phones, each address is moved twice, as in a drain.

**What is left.** A `fixed` address, or one with fewer than three ends that send, is still not moved.
