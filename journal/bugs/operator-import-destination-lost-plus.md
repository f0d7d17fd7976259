# A destination that had lost its plus was imported

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** `import numbers` takes a destination whose plus a spreadsheet has dropped, and the number's calls then go to a stranger in another country.

**Cause.** directory.edit.numberRow (rows.go) applies withPlus to the number but not to the destination, which is then dialled as the tenant would dial it.

**Fix.** A destination is checked as the number itself is: long digits without a plus are refused unless they are an extension or a number of the tenant's own country.

**Test.** `TestAnImportRefusesWhatHasLostItsPlusOrZeros`. The script is `test/repro/operator-import-destination-lost-plus`.

**Cost and what failed.** Such a sheet must now have the plus.
