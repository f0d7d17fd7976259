# A second header with a renamed column became a phone

**Found by** a model that tested the first fix of joined sheets and had written none of it.

**How it showed.** A second header with one column renamed and a digit in another's name, as in "E911 Location", is still imported as a phone with the password `Password`.

**Cause.** internal/base/sheet/header.go, isMeant: one unknown cell with a digit makes a row a row of values, though three of its cells name columns.

**Fix.** A row is judged by the cells that the present header would read, and not by ignored ones. It is a header if it names three columns; or if no required cell is a number or a host name, and it either names a column or has only words where the row above had such a value.

**Test.** `TestARenamedHeaderNeverBecomesAPhone`. The script is `test/repro/operator-import-renamed-header-becomes-phone`.

**Cost and what failed.** The first rule took any digit for the sign of a value. A phone with no digit in any cell and no dot in its domain is now refused below a phone that has one, and needs a file of its own.
