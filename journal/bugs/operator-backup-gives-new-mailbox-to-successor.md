# A mailbox that is made while a backup runs has its messages in the file, but not itself. After a restore they go to whoever next gets that extension

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** the new holder's mailbox has the earlier one's message. Every run.

**Cause, as read in the code:** writer.predates (internal/records/backup/notes.go) is meant for this, but only compares counts of closed mailboxes. It does not ask whether the backup's

**Test.** [The script](../../test/repro/operator-backup-gives-new-mailbox-to-successor) has the steps, and is expected to fail.
