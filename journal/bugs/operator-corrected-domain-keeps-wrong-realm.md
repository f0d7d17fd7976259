# Correcting a domain leaves phones with the wrong realm

**Found by** a model that tried to break [the fix that caused it](operator-new-domain-locks-out-hashed-phones.md), and had written none of the code.

**How it showed.** A file had `ha1` hashes from another platform, and a mistyped domain. With the domain corrected it was applied with exit 0, and the phones still got 403.

**Cause.** A phone that was given with its stored hashes kept the stored realm, here the mistake. The same two files can also be a real change of domain, in which that realm is right. A hash does not show which.

**Fix.** Where the hash was made elsewhere, the file is refused until it names the realm. A warning would have left the phones locked out in one of the two cases. Hashes that were made from a password here keep their realm, which is known.

**Test.** `TestAnotherPlatformsHashIsGivenNoRealmByGuess`. The script is `test/repro/operator-corrected-domain-keeps-wrong-realm`.

**Cost.** To change such a tenant's domain, give each phone a `realm` or leave its hash out. A phone with both hashes counts as made here, even if it came from another cluster's export.
