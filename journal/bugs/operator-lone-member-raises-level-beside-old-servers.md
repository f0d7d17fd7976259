# A lone member raises the level beside old servers

**Open. Found by** a model that tested the operator's tools and had written none of the code.

**How it shows.** In a cluster below level 3 with one member, installing this release on that member raises the level unasked. The other servers exit, and there is no way back.

**Cause.** refuseEarlierReleases (internal/node/level.go) asks only the members which release they run, and no server. It was read, and the control agrees.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/operator-lone-member-raises-level-beside-old-servers`, which is expected to fail.
