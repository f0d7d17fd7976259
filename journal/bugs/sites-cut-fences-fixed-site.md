# A cut between sites fenced a site with fixed addresses

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/sites-cut-fences-fixed-site`.

**How it showed.** The site's own calls were lost.

**Cause.** Only subnets told that an address could not move.

**Fix.** `Server.Apart` also holds for fixed addresses in different sites.

**Test.** `TestAThirdSitesServerCarriesSignallingBetweenSitesWithFixedAddresses`.

**Cost.** Calls across such a cut depend on the tie-breaker's line.
