# A run of faults kept a vanished end in its call

**Found by** a model that tested the cluster and had written none of it, as a lead.

**How it showed.** An end that answered nothing was cleared after 85 s, where the manual says 32. The other end waited, and its leg was billed.

**Cause.** Each fault gave the request in flight its full 32 s again, and an heir began a new one.

**Fix.** The call stores since when the end has ignored every probe, and puts that time later by each outage. The end is cleared 32 s after it, but no sooner than 4.5 s after the last fault.

**Test.** `TestEndThatHasVanishedIsClearedThoughFaultsKeepComing`.

**Cost.** One more stored time.
