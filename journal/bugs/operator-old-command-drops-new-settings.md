# The command of an earlier release, on a backup host or a laptop, silently drops all that is new when it talks to an upgraded cluster

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** `backup` exits 0, and its file has no queue, mailbox or message. `export` and `apply` exit 0, and every mailbox is closed, which cannot be undone. Every run.

**Cause, as read in the code:** /v1/export, /v1/export/complete and /v1/changes (internal/operation/admin/changes.go) serve any client, and the earlier commands ignore fields that they

**Test.** [The script](../../test/repro/operator-old-command-drops-new-settings) has the steps, and is expected to fail.
