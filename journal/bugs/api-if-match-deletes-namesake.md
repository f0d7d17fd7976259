# A repeated DELETE with If-Match deletes the tenant that has been added since under the same name, with all of its phones

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** 200, and the new tenant, its phones and its sound are gone.

**Cause, as read in the code:** operation/admin/preconditions.go, entityTag hashes only the stored settings, and not the time of the name's last deletion.

**Test.** [The script](../../test/repro/api-if-match-deletes-namesake) has the steps, and is expected to fail.
