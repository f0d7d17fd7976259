# One PATCH by a tenant's token, of a menu with many keys, takes a core of a server long past its 10 s. Revoking the token does not end it

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** no answer, and the node still uses a whole core 15 s after the revocation. The time grows with the square of the keys, and a token may do it 16 times at once at each node.

**Cause, as read in the code:** probably operation/admin/patch.go, merge: jsonpatch.MergePatch searches a list for each key that it adds, before the menu is checked and without a context.

**Test.** [The script](../../test/repro/api-tenants-patch-spins-on) has the steps, and is expected to fail.
