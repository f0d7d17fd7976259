# While S3 hangs, downloads that wait for it take all of a node's connections to the members, and new messages are refused or lost

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** the callers get their tone, and their messages never exist or are cut short. With --leader the cluster's mailboxes refuse messages.

**Cause, as read in the code:** internal/sounds/client/client.go. Reads, chunks and the leader's inquiries share 64 connections to each member, and LoadFrom puts each read that waits for S3 on all members, for 5 s and 1 s a MiB. Chunks then come seconds late, when delivery (drafts.go, seal) has discarded the draft.

**Test.** [The script](../../test/repro/sounds-hung-s3-costs-new-messages) has the steps, and is expected to fail.
