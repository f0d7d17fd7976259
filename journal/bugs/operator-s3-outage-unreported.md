# While S3 is down, no old message plays and `backup` fails, but `status` names no trouble and `doctor` passes, for up to an hour

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** each download gets 502 and the backup fails. `status` lists no trouble, and `doctor` exits 0. Every run.

**Cause, as read in the code:** Keeper.getMoved (internal/sounds/keeper/move.go) raises nothing when the bucket fails. Only the mover does, and it asks S3 only after a new or deleted

**Test.** [The script](../../test/repro/operator-s3-outage-unreported) has the steps, and is expected to fail.
