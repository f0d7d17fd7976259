# Restoring the newest backup after an older one reports success, but the older one's greeting and agents' statuses stay, and so does a message that was deleted

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** the second restore exits 0. Callers hear Monday's greeting, the agent is logged out, and the deleted message is listed. Every run.

**Cause, as read in the code:** survey (internal/records/backup/parts.go) takes any cluster with the same provisioning for an interrupted restore of this file, and Mailboxes.Import

**Test.** [The script](../../test/repro/operator-newer-backup-restores-old-state) has the steps, and is expected to fail.
