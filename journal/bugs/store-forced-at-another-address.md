# A disk that was forced at another address did not start again

**Found by** a model that tested the store and had written none of it, as a lead.

**How it showed.** The member voted, but stayed `joining`, and its next start took the disk for another member's.

**Cause.** The order to force was obeyed before the objection to the disk was looked at. Both logs still seated it at the old endpoint.

**Fix.** The member changes nothing and names the endpoint. The order holds until the disk is started there.

**Test.** `TestADiskIsForcedOnlyAtItsOwnEndpoint`.

**Cost.** The machine needs the old address until other members have joined.
