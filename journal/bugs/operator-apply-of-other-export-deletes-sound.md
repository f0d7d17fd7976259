# Applying another cluster's export deleted a live tenant's sound

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** A staging cluster's export erased messages and recordings, and said that nothing was deleted.

**Cause.** A file's later date of deletion was taken over for a tenant that exists.

**Fix.** A file's former tenants and mailboxes count only for tenants that the cluster lacks.

**Test.** `internal/provision/directory/history_test.go`.

**Cost.** None. `TestARestoreKeepsANamesakesRecordsApart` had required the bug, and uses a tenant that the target lacks.
