# An extension 112 kept an export from being applied

**Found by** a model that tested the commands and the manual and had written none of the code.

**How it showed.** A North American office with extension 112 refused an emergency number 112 for all tenants. A cluster that had both could not fill an empty one from its export.

**Cause.** The check refused every such pair, also where the extension rings anyway.

**Fix.** It refuses a pair only where the emergency number would win. `apply` still warns of the others. Deleting 911 is checked too, since 112 may then win.

**Test.** `TestAnotherCountrysNumberForAllMayHaveAnExtensionsDigits`.

**Cost and what is left.** An export with a pair in which the number wins, which only an earlier release can have stored, is still refused with its cause. A backup restores it.
