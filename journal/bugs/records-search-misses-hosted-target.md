# A search missed a call that went on to another tenant

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** `records --search NUMBER` did not find a call that was forwarded or transferred to that number, if it was another tenant's.

**Cause.** The search read the legs, which have that tenant's extension, and neither the transfers nor the tenants that the call reached.

**Fix.** It reads those too.

**Test.** `TestASearchFindsEveryPartyOfARecord`. The script is `test/repro/records-search-misses-hosted-target`.

**Cost.** None.
