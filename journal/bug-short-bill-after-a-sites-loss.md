# A bill is 1.2 s short after the loss of a far site

**Open.**

**Found by** the simulation, in one of 1,500 fresh seeds with three sites.

**How it showed.** The sites were 120 ms apart, the network was rough, and both calls made transfers. One site was lost. A leg that lasted 2.0 s was billed 756 ms, with no doubt.

**Cause.** Not traced, and no fix was tried.

**Test.** `go test ./internal/sim -run TestSiteSeeds -first 501479 -seeds 1`. Any change of timing may hide it.
