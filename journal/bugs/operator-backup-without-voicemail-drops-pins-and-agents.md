# `backup --without-voicemail` also leaves out agents' statuses and PINs that were changed by phone, so a restore brings a replaced PIN back

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** the agent is logged in, so the queue rings its mobile again. The replaced PIN opens the mailbox from a colleague's phone, and the user's own is refused. Every run.

**Cause, as read in the code:** backup.Save (internal/records/backup/backup.go) skips all of the tenants' notes, not just those with sound. Queues' counts and mailboxes' locks go too.

**Test.** [The script](../../test/repro/operator-backup-without-voicemail-drops-pins-and-agents) has the steps, and is expected to fail.
