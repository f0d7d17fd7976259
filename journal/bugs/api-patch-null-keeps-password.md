# A null password changed nothing

**Found by** a model that tested the API and had written none of it.

**How it showed.** PATCH with `"password": null` got 200, and the phone still registered. The same held for a trunk's password, `auth_user`, `realm` and a tenant's `domain`.

**Cause.** A null became an omitted field, and an omitted credential stays.

**Fix.** A patch names the fields that it clears, and those do not stay. The usual checks then refuse what cannot be cleared.

**Test.** `TestNullClearsASecretOrIsRefused`. The script is `test/repro/api-patch-null-keeps-password`.

**Cost.** None.
