# A spreadsheet's error text became a password

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** `import phones` makes a spreadsheet's error text the phone's password: the phone is locked out, and anyone can guess the new one.

**Cause.** sheet.errorValue (internal/base/sheet/read.go) knows five English errors; it lacks #ERROR! (Google Sheets), Err:NNN (LibreOffice), #NUM!, #NULL!, #SPILL! and the translated ones.

**Fix.** Every column is checked for the same damage: error texts by their form and in several languages, exponents, decimals and dates. A value that really looks so is written as `="…"`.

**Test.** `TestEveryColumnIsCheckedForASpreadsheetsDamage`. The script is `test/repro/operator-import-takes-spreadsheet-error-as-password`.

**Cost and what failed.** A password such as `2-Jan` now needs that wrapping.
