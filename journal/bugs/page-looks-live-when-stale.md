# The page looked live when it was not

**Found by** a model that tested the web page and had written none of it.

**How it showed.** A search never refreshed, and a tenant's page then noticed neither a dead node nor a revocation. The page stayed green for 12 s after its node froze, and a tenant's kept "No answer" for good. Without a majority it said that no trunk was provisioned. A token with a stray character was blamed on the node.

**Cause.** The page asked nothing during a search, judged its node only by a request's failure, and took missing figures for none.

**Fix.** A search is repeated every 3 s, and the node is asked every second. An answer that is 2.5 s late is shown as such. Without a majority the figures are said to be unknown.

**Test.** `TestThePageNeverLooksLiveWhenItIsNot` and `TestWithoutAMajorityThePageClaimsNothing`, in Chromium.

**Cost.** An open search asks the cluster every 3 s.
