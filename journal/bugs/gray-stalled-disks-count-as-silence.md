# A stall of the disks before a crash was recorded as silence

**Fixed.**

**Found by** a model that ran the cluster with slow disks and had written none of it.

**How it showed.** The members' disks stalled for 10 s, and a call's server was then killed. The ends had no gap over 60 ms, and `silent_ms` was 8,669.

**Cause.** The silence ran from the last heartbeat that was stored. [An earlier fix](history-silent-ms-counts-working-audio.md) covered only a server that was replaced while it still had its lease.

**Fix.** It runs from the last renewal that the grantors report. The heartbeat still dates it if the server was cut off from its ends, or if the survivor has had an outage or a restart since.

**Test.** `TestSilenceLeavesOutAStallOfTheStoreBeforeACrash`. The script is `test/repro/gray-stalled-disks-count-as-silence`.
