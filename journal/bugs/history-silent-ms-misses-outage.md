# `silent_ms` missed an outage that interrupted a takeover

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** The store lost its majority 15 ms after a fence. The calls were silent for 8 s, and `silent_ms` was under 100.

**Cause.** The end of the silence was dated as the claim was made. The claim then waited through the outage, of which only the calls that the server already ran were told.

**Fix.** The owner keeps its last outages, and tells a claimed call of those that ended after its bid (`server/owner/outages.go`).

**Test.** `TestSilenceCountsAnOutageThatAClaimWaitedThrough`. The script is `test/repro/history-silent-ms-misses-outage`.

**Cost.** None.
