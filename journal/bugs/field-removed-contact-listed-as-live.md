# A 200 listed a removed Contact as registered

**Fixed.**

**How it showed.** One REGISTER added a device's new Contact and removed its old one. The 200 granted both some minutes.

**Cause.** Each contact of the request was looked up by its instance, which the two share.

**Fix.** A contact is listed only if the binding has its URI, and it asked for time.

**Test.** `TestThe200ListsOnlyTheContactsThatAreBound`. The script is `test/repro/field-removed-contact-listed-as-live`.
