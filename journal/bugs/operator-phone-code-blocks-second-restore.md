# An interrupted `restore` cannot be run again once any user has dialled a code such as *78, so its messages and recordings stay out

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** exit 1, "nothing was restored: the cluster is not empty, and 1 of its things would be changed or deleted". It does not say which. `--records-only` brings no

**Cause, as read in the code:** survey.refusal (internal/records/backup/parts.go) knows an interrupted restore only by provisioning that equals the backup's. Since level 2, phones change

**Test.** [The script](../../test/repro/operator-phone-code-blocks-second-restore) has the steps, and is expected to fail.
