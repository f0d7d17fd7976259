# Four of five members that a force left behind can serve again, and lose what they confirm

**Open.**

**Who found it.** A model that tested the core and had written none of it.

**How it shows.** All five members stop, and one is forced and confirms a tenant. The other four start while it is down. They list no such tenant, and confirm an import that is gone once the forced member is back. Call records are merged back.

**Cause.** Only the forced member knows of the force. The four have the same disks, and hear the same silence, as after a power cut in which the fifth died. They must start then, since five members are to outlive the loss of one. So no rule of theirs is right in both cases.

**What was done.** The runbook now starts the former members one at a time, so that they never have a majority among themselves. [The first fix](store-force-undone-by-old-members.md) named this loss only as a cost.

**Test.** The script of this name is expected to fail.
