# Another cluster's export deleted a live tenant's sound

**Fixed.** Found by a model that tested the operator's tools and had written none of it. `test/repro/operator-apply-of-other-export-deletes-sound` shows it.

**How it showed.** Applying a staging cluster's export erased messages and recordings, or closed a mailbox, and the dry run listed nothing.

**Cause.** A file's `former_tenants` and `former_mailboxes` were taken for a tenant that exists, whose notes then passed for a deleted namesake's.

**Fix.** They count only for tenants that the cluster lacks. A deletion is also dated after the name's last one, whatever the clock says.

**Test.** `TestAnotherClustersDeletionsLeaveALiveTenantAlone`

**Cost.** None that is known.

**On the way.** `TestARestoreKeepsANamesakesRecordsApart` relied on the bug, since its target had the tenant. It was given a tenant that the target lacks.
