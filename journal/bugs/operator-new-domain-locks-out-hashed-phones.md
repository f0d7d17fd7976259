# A new domain locks out phones that are given by their hashes

**Found by** a model that tested the operator's tools and had written none of them. `test/repro/operator-new-domain-locks-out-hashed-phones` shows it.

**How it showed.** An operator changed the `domain` in the output of `export --with-secrets`, and applied it. That succeeded, and every phone got 403.

**Cause.** Only a phone that was given without hashes kept its old realm.

**Fix.** A phone that is given with the hashes that are stored, and without a realm, keeps the realm that they are stored with. So the same file can also be applied again.

**Test.** `TestANewDomainKeepsStoredHashesWorking`.

**Cost.** Hashes that were stored under a wrong realm are mended by naming the right one, and no longer by leaving it out. Another platform's hash [is now refused without one](operator-corrected-domain-keeps-wrong-realm.md).
