# While S3 hangs, downloads that wait for it take all of a node's connections to the members, and new messages are refused or lost

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-hung-s3-costs-new-messages), the callers get their tone, and their messages never exist or are cut short. With --leader the cluster's mailboxes refuse messages.

**Cause.** Downloads, chunks and the leader's inquiries shared 64 connections to each member.

**Fix.** Each kind of request has connections of its own. A reader first asks for a file from the disks alone, and waits for S3 on other connections, so files that have not moved still play.

**Test.** `TestDownloadsThatWaitForS3HoldUpNoMessage`.

**Cost.** A file in S3 takes one more round trip to a member.
