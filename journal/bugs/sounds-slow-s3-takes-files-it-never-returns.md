# Over a link of 16 Mbit/s to a healthy S3, a recording moves to the bucket and can then never be downloaded or backed up

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-slow-s3-takes-files-it-never-returns), the download fails after 24 s, every time, and so does every backup, though one fetch from S3 takes 10 s. `status` names no trouble.

**Cause.** After 300 ms every member fetched the same object over the same link, each with a limit that assumed 1 MiB/s.

**Fix.** One member fetches alone, for 1 s for each 128 KiB, unless it fails or dies. A transfer to or from S3 ends when it stalls.

**Test.** `TestOneMemberFetchesFromASlowBucketAndAFailureIsATrouble`.

**Cost.** While S3 hangs, the download of a long recording fails after 10 s for each member.
