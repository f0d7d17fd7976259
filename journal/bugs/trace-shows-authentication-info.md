# A trace showed a carrier's Authentication-Info

**Found by** a model that tried a tester's lead.

**How it showed.** In a test of the mask, a 200 kept its `rspauth`. That is a digest of the trunk's password, and the manual says that traces and HEP hold no credentials.

**Cause.** The mask knew only the headers of a request.

**Fix.** `Authentication-Info` and `Proxy-Authentication-Info` are masked too.

**Test.** `TestACarriersProofOfThePasswordIsHidden`. There is no script.

**Cost.** None.
