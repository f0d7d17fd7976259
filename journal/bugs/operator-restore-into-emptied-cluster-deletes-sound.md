# `restore` into a cluster that was emptied for it reports success, and the cluster then deletes every restored message, greeting and recording

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** exit 0, "restored 1 messages", "restored 1 recordings"; but 0 messages and 0 recordings are listed, the greeting gives 404, and the tenant's

**Cause, as read in the code:** the deletion leaves a `former_tenants` date in the new cluster. survey (internal/records/backup/parts.go) does not count that as provisioning, and

**Test.** [The script](../../test/repro/operator-restore-into-emptied-cluster-deletes-sound) has the steps, and is expected to fail.
