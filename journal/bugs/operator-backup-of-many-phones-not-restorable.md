# A backup of many phones cannot be restored

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** `backup` saved 600,000 phones that each had a name, caller IDs, a location and three forwards. `restore` exited with 2, "request body is too large", and loaded no phone.

**Cause.** `records/backup/restore.go` sends all provisioning but the music as one change, and the body of `/v1/changes` stops at 256 MiB.

**Fix.** The provisioning goes in parts of 32 MiB, cut anywhere, also within a tenant. Things refer to each other in circles, so each part but the last is marked `unfinished`, and its references are not checked: they were when the old cluster stored them. That the cluster has nothing else is now found by comparing names, and by a dry run of each part.

**Tests.** `TestProvisioningIsRestoredInPartsWhereverItIsCutOrInterrupted`, `TestNoPartIsLoadedOverOtherProvisioning`, and `test/repro/operator-backup-of-many-phones-not-restorable`.

**Cost.** Provisioning over 32 MiB is no longer restored in one step. After an interruption it is incomplete until `restore` is run again. A change has one more optional field.
