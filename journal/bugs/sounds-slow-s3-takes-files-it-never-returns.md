# Over a link of 16 Mbit/s to a healthy S3, a recording moves to the bucket and can then never be downloaded or backed up

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** the download fails after 24 s, every time, and so does every backup, though one fetch from S3 takes 10 s. `status` names no trouble.

**Cause, as read in the code:** internal/sounds/client/client.go, LoadFrom asks the next member after 300 ms, so every member fetches the whole object at once over the same link. Each has only patienceFor, which is 5 s and 1 s for each MiB. A backup fetches up to eight files at once in that way.

**Test.** [The script](../../test/repro/sounds-slow-s3-takes-files-it-never-returns) has the steps, and is expected to fail.
