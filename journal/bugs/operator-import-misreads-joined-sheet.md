# A joined sheet's header was imported as a phone

**Fixed.**

**Who found it.** A model that tested the fresh fixes and had written none of them.

**How it showed.** A second sheet that began with the column "S.No" gave phones called 1 and 2, whose names were the real passwords.

**Cause.** [The fix before](operator-import-mistakes-own-sheet.md) took any row with a number or a dot in the extension's place for values. That was a regression, and worse than the bug.

**Fix.** A complete header that names one column in another's place is a header, whatever else it has.

**Test.** `TestOneTenantsSheetIsReadAsWritten`
