# One caller who reaches a queue before a `restore` has finished leaves that queue's report wrong for good, with a negative count

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** restore exits 0, and the queue reports joined 1, answered 3, abandoned -2. Every run.

**Cause, as read in the code:** mailbox.Restore (internal/voicemail/mailbox/tenant.go) puts each note only if its key is free, and the notes come last in the file. The caller has made

**Test.** [The script](../../test/repro/operator-call-during-restore-breaks-queue-counts) has the steps, and is expected to fail.
