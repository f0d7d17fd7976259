# A recorded call of over 30 minutes that ends while a backup runs is saved without all that follows its 30th minute, and nothing says so

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** both commands exit 0. The recordings are listed with their whole length and lost_ms 0, and are silent after 30:00. Every run.

**Cause, as read in the code:** Mailboxes.Export (internal/voicemail/backup.go) pages through the notes by key with no snapshot. A tenant's `recording-part/` sorts before its `recording/`

**Test.** [The script](../../test/repro/operator-backup-cuts-long-recording) has the steps, and is expected to fail.
