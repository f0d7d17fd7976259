# A flipped bit in an index gave one record twice and left another out

**Fixed.**

**Who found it.** A model that tested the store and had written none of it.

**How it showed.** An export and a backup both had one call twice and lacked another. Both exited 0.

**Cause.** Rows have checksums and indexes have none. A read trusted whichever row an index named. A damaged key is worse than a damaged row number, since it ends a scan early, or misleads its search, and so leaves rows out without returning anything wrong.

**Fix.** Each page of a read is followed by two scans of the same range of its index, one from each side and neither with an end, which compare every entry with its row up to the first sound entry outside the range. A mismatch marks the file as damaged, so it is copied afresh. Retention asks the row for its date before it deletes, and a record that is found by its id must have that id.

**Test.** `TestAFlippedBitInAnIndexGivesAnErrorOrTheRightRecords` flips 150 seeded bits in the five indexes, and reads in every way after each.

**Cost.** Two more passes over the index and the rows' headers for each page that is read. Calls do not pay it, and we did not time it.

**What we guessed wrongly.** The first plan was to compare the id in each body with the index's. That mends the script and misses every damaged key. The first version also checked the wrong end of the range for a listing from the newest, which the seeded test found.
