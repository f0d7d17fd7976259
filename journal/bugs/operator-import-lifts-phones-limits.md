# An import let a restricted phone call outside, and most countries' premium numbers were open

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** A phone that could call only colleagues was imported with a warning. Premium numbers were barred in North America and 12 other countries alone.

**Cause.** A phone has no limits of its own here, and the premium prefixes were a list.

**Fix.** Such a row refuses the file until its cell is emptied. Importing the phone without its password would have cut it off from emergency calls. A country that is not in the list is judged by libphonenumber's tables.

**Test.** `TestNoImportLiftsAPhonesOwnLimits` and `TestPremiumNumbersAreBarredInEveryCountry`.

**Cost.** Such an export must be edited. A tenant in one of those countries needs `allow` for premium numbers.
