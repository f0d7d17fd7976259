# A backup that is taken during changes is not of one moment

**Open.**

**Who found it.** A model that read the backup and had written none of it.

**How it shows.** A phone is renamed while a backup runs, and then gets a greeting. The backup has the greeting and the old name. Nothing is missing that was there when the backup began and stayed, and the backup restores.

**Cause.** The provisioning comes from the root log, at one revision. The notes come from the ledger afterwards, a page at a time, and their sound from the members' disks.

**What was tried.** [Starting again after any change](../../experiments/backup-restarts/README.md) never ends on a busy cluster, where a recording ends each second. Reading only the differences until two passes agree has the same fault, so it was not written. One moment needs a cut through both logs, a copy of the ledger that lasts for the whole backup, and deletions of sound that wait for it.

**Test.** `go test -tags open ./internal/operation/admin -run TestABackupDuringChangesIsOfOneMoment` is expected to fail.
