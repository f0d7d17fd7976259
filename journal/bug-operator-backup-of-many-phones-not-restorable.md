# A backup of many phones cannot be restored

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** `backup` saved 600,000 phones that each had a name, caller IDs, a location and three forwards. `restore` exited with 2, "request body is too large", and loaded no phone.

**Cause.** `records/backup/restore.go` sends all provisioning but the music as one change, and the body of `/v1/changes` stops at 256 MiB.

It is open.

**Test.** `test/repro/operator-backup-of-many-phones-not-restorable`.
