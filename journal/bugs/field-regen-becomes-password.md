# FreePBX's word for a new secret became each phone's password

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** An import gave each phone the password REGEN.

**Cause.** The importer took the word for a secret.

**Fix.** The word is not taken for a password.

**Test.** `internal/provision/source/freepbx_test.go`.

**Cost.** None.
