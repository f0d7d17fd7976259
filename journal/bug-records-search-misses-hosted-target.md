# A search misses a call that was forwarded to another tenant's number

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** `records --search` with the number to which a call had been forwarded found nothing, since that number was another tenant's.

**Cause.** `listRecords` searches the legs, which have the other tenant's extension, but neither `Reached` nor `Transfers`.

It is open.

**Test.** The script is `test/repro/records-search-misses-hosted-target`.
