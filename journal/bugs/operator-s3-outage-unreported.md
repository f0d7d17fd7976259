# While S3 is down, no old message plays and `backup` fails, but `status` names no trouble and `doctor` passes, for up to an hour

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** In [the script](../../test/repro/operator-s3-outage-unreported), each download gets 502 and the backup fails. `status` lists no trouble, and `doctor` exits 0. Every run.

**Cause.** Only the mover raised the trouble, and it asked S3 only after a change or once an hour.

**Fix.** A fetch that fails raises it, and the leader tries the bucket every 30 s. A 404 counts as a lost file only if the bucket can be listed.

**Test.** `TestOneMemberFetchesFromASlowBucketAndAFailureIsATrouble`.

**Cost.** Two small requests to S3 a minute.
