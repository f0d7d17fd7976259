# Long Call-IDs broke `records` and `backup`

**Found by** a model that tested the API and the receivers of records and had written none of it.

**How it showed.** After 4,600 calls with a Call-ID of 31,000 bytes, both commands failed for the whole cluster.

**Cause.** A page was bounded by its count of records, and an answer between nodes by 256 MiB.

**Fix.** Every read of the archive ends at 8 MiB: listings, copies between members, deliveries and merging. A transaction ends at 96 MiB, and the records that are set aside at 64 MiB.

**Test.** `TestLargeRecordsAreListedAndCopiedInPagesOfFewBytes`. The script is `test/repro/api-long-call-ids-break-listing`.

**Cost.** A page may have fewer records than its `limit` and yet not be the last.
