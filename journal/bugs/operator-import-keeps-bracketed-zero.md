# An import keeps a bracketed zero that it used to drop

**Found by** a model that tested the fixes of the store and the receivers, and had written none of them.

**How it showed.** `+ 44 (0)20 7946 0100` was stored as +4402079460100, and `+7 (0)727 555 0100` as +707275550100, without a word. Calls to both got 404. The last release read both correctly.

**Cause.** Since [an earlier fix](operator-import-misreads-national-zero.md), the zero is dropped only after a country code that follows the plus directly, and is not 1 or 7. Any other `(0)` loses just its brackets.

**Fix.** `(0)` is dropped wherever it stands, as it was before, unless it begins the cell or the country's numbers begin with 0.

**Cost.** None.

**Test.** `TestTheNationalZeroIsDroppedOnlyWhereItIsNoPartOfTheNumber`, and `test/repro/operator-import-keeps-bracketed-zero`.
