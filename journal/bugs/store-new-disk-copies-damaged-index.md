# A new disk copied its records through a damaged index, and lacked one

**Fixed.**

**Who found it.** A model that tested the store and had written none of it.

**How it showed.** A replaced disk had 19,999 of 20,000 records, and passed for whole.

**Cause.** That of [the flipped bit in an export](store-flipped-index-bit-bills-twice.md), in the index by serial.

**Fix.** A page for a copy is checked against the table in the same way, and the member that finds damage stops counting as a source.

**Test.** `TestAFlippedBitInAnIndexGivesAnErrorOrTheRightRecords`.

**Cost.** As there. Members still do not compare their counts, so a lack that an earlier release has already copied is not found.
