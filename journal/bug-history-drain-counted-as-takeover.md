# A drain was counted as a takeover

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A server was drained, and its heir was killed 0.2 s later. The records had `takeovers: 2`. The script misses when the kill comes before the claim.

**Cause.** An heir adds every epoch since the last save, and a planned claim is saved only 250 ms later.

It is open.

**Test.** `test/repro/history-drain-counted-as-takeover`.
