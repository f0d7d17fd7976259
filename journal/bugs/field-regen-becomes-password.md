# FreePBX's REGEN became a password

**Fixed.** Found by a model that tested files from the field and had written none of it. `test/repro/field-regen-becomes-password` shows it.

**How it showed.** Each imported phone registered with the password REGEN.

**Cause.** The word that asks for a random secret was taken as one.

**Fix.** It counts as no password, with the usual warning.

**Test.** `TestFreePBXsRequestForASecretIsNoPassword`

**Cost.** Phones that were imported so keep that password until it is changed.
