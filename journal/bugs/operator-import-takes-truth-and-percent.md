# An import takes TRUE or 50.00% as a password

**Found by** a model that tested imports, as a lead.

**How it showed.** A spreadsheet saves `true` as `TRUE`, and `50%` or `5.5%` with two decimals. The import stored these, so the phone's real password was refused.

**Cause.** The list of what a spreadsheet makes of text had `FALSE`, as a formula's result, but no other truth value, and no percentage, money or negative exponent.

**Fix.** They are refused in every column, with the row and the cause, since what was typed cannot be known. `true`, `50%` and `$100` are read as written: they show no sign of a change. `="TRUE"` gives the text.

**Test.** `TestEveryColumnIsCheckedForASpreadsheetsDamage`.

**Cost.** A value that really is `True`, `VERO` or `$5.00` needs `="…"` around it.
