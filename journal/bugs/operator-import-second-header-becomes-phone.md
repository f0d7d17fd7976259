# A second header became a phone

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** A second header in another case, as when two sheets are joined, is imported as a phone that anyone can register: Extension@domain, password `Password`.

**Cause.** sheet.Table.readRows (internal/base/sheet/read.go) knows a repeated header only by exact equality, not by columnName.

**Fix.** Every row is read by the nearest header above it, in any case and order. A row that looks like a header and lacks a required column refuses the file.

**Test.** `TestJoinedSheetsAreEachReadByTheirOwnHeader`. The script is `test/repro/operator-import-second-header-becomes-phone`.

**Cost and what failed.** The first rule for telling a header from values was fooled by a digit; see [the second attempt](operator-import-renamed-header-becomes-phone.md).
