# Records that were restored first were shown to a namesake

**Fixed.**

**Who found it.** A model that tested the fixes for namesakes and had written none of them.

**How it showed.** After `restore --records-only` into a new cluster and an `apply`, a tenant read the calls of an earlier one of its name.

**Cause.** The backup's dates of deletion were dropped, and a cluster's first tenants are taken for the owners of its records.

**Fix.** The command gives the cluster those dates before the records. That change does not use up the exemption of the first tenants, so the others still see their own calls.

**Test.** `TestRecordsThatComeBeforeTheirTenantsStayWithTheirOwn`.

**Cost.** None that is known.

**On the way.** The [first fix](operator-restore-beside-tenant-shows-namesake.md) covered only the other order of the two commands.
