# Another cluster's export closed a live mailbox

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** The mailbox closed for good, and the dry run listed nothing.

**Cause.** A file's higher count of closed mailboxes was taken over.

**Fix.** Those counts are taken only for tenants that the cluster lacks.

**Test.** `internal/provision/directory/history_test.go`.

**Cost.** None.
