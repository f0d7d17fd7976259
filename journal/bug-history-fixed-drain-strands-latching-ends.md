# A drain with fixed addresses silenced calls between ends that follow their audio's source

**Found by** a model that tested the store and the operator's tools and had written none of them.

**How it showed.** Six drains in the lab, with fixed addresses and 150 calls, lost one call in one run and three in another. Each fell silent both ways just after its re-INVITEs.
With scripted ends that send to the source of their last packet, a stop in good order silenced some calls until the next re-INVITE, 5.9 s later.

**Cause.** An end's old anchor sends until its 200 has come back, and so draws it back from the new one. If that happens to both ends, they send to anchors that are then removed.
The new anchors get no audio, so they send none that the ends could follow.

It is open.

**Test.** `test/repro/history-fixed-drain-strands-latching-ends`.
