# An auth_user that had lost its zeros was imported

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** Importing a sheet again, after a spreadsheet has dropped the zeros of `auth_user`, locks the phone out. The same damage to `extension` is refused.

**Cause.** directory.edit.checkLostZeros (rows.go) looks at extensions only; phoneRow takes the new auth_user and hashes the password with it.

**Fix.** The check of the extension against what is stored now covers `auth_user`, the password and the destination too.

**Test.** `TestAnImportRefusesWhatHasLostItsPlusOrZeros`. The script is `test/repro/operator-import-auth-user-lost-zeros`.
