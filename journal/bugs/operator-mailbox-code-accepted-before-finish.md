# Before `upgrade finish` the new destination `*98` is accepted. After a roll-back, no backup can be restored and none of the tenant's phones deleted

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** `apply` succeeds at level 1. After the roll-back, restore exits with 2 ("there is no phone *98 of acme"), and the deletion gets 422 ("still needs phone *98").

**Cause, as read in the code:** Change.Fits (internal/provision/directory/level.go) looks only at fields' tags, while Snapshot.leads (references.go) accepts `*97` and `*98` at any level.

**Test.** [The script](../../test/repro/operator-mailbox-code-accepted-before-finish) has the steps, and is expected to fail.
