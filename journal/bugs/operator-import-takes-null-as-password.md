# An import took NULL or a row of asterisks for a password

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** The real phones were locked out, and anybody could register with the password NULL.

**Cause.** The check of cells knew only what spreadsheets write for a missing value.

**Fix.** What databases and portals write for one is refused too, with its line.

**Test.** `TestEveryColumnIsCheckedForASpreadsheetsDamage`
