# A repeated DELETE with If-Match deleted a namesake

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** A tenant was deleted, and added again with the same settings. The repeated request deleted it too, with all its phones.

**Cause.** An entity tag hashed only the stored settings.

**Fix.** It also hashes when the tenant's name was last deleted, and [how often the thing's name was](../names-used-again.md). A `conditional` that is neither true nor false is now refused too.

**Test.** `TestNoTagFitsANamesake`.

**Cost.** During an upgrade, old and new nodes give different tags for a tenant whose name was used before, which can cause a needless 412. Namesakes other than tenants are told apart only from level 3.
