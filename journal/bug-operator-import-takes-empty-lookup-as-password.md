# An import takes an empty lookup for the password 0

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** LibreOffice saved a formula that points to an empty cell as `0`. The import made that the password of a working phone, without a warning.

**Cause.** `tidy` in `base/sheet/cell.go` knows errors, quantities and dates, but not a lone 0.

It is open.

**Test.** `test/repro/operator-import-takes-empty-lookup-as-password`.
