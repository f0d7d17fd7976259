# An accepted import made every backup unrestorable

**Fixed.** Found by a model that tested the operator's tools and had written none of it. `test/repro/operator-new-tenant-makes-backups-unrestorable` shows it.

**How it showed.** After the import of a number that a queue lists as an agent, or of a tenant whose country code is a short route, `restore` refused each backup.

**Cause.** Each rule was checked from one side only, and again in a restore.

**Fix.** Both sides are checked. A conflict that is stored already blocks no other change, and a backup is checked only for its form and references.

**Test.** `TestAChangeIsCheckedAgainstWhatItWouldSpoil`

**Cost.** Those two imports are refused.
