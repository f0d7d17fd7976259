# A third site's server carried no signalling round a cut

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/sites-third-site-carries-no-signalling`.

**How it showed.** New calls across the cut got 503.

**Cause.** Only members without a server passed connections on.

**Fix.** At level 3, up to three servers of third sites do so too.

**Test.** `TestAThirdSitesServerCarriesSignallingBetweenSitesWithFixedAddresses` for the choice; only the script tests the passing on.

**Cost.** None is known.
