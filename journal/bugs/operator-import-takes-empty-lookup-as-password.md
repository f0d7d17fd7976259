# An import takes an empty lookup for the password 0

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** LibreOffice saved a formula that points to an empty cell as `0`. The import made that the password of a working phone, without a warning.

**Cause.** `tidy` in `base/sheet/cell.go` knows errors, quantities and dates, but not a lone 0.

**Fix.** A lone `0` is refused in every column but the extension and the destination, where a reception often has it. So is `FALSE` in several languages, which an `IF` gives in the same way.

**Test.** `test/repro/operator-import-takes-empty-lookup-as-password`, and `TestEveryColumnIsCheckedForASpreadsheetsDamage`, which failed before the fix.

**Cost.** A value that really is one of these must be written as `="0"`.
