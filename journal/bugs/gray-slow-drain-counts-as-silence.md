# A drain with slow disks was recorded as silence, and probed the ends

**Fixed.**

**Found by** a model that ran the cluster with slow disks and had written none of it.

**How it showed.** With syncs of 900 ms, a drained call had a `silent_ms` of 2,782 and no gap. Its ends got OPTIONS.

**Cause.** The new owner took any handover of over 1.5 s for an outage.

**Fix.** It tells the call of the outages that it really had since the handover began. After a slow handover the call asks its anchors before it asks an end.

**Tests.** `TestASlowDrainLeavesNoSilenceAndAsksNoEnd` and `TestSilenceCountsAnOutageInAHandover`. The script is `test/repro/gray-slow-drain-counts-as-silence`.
