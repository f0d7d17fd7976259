# A flipped bit in the header of an index's page made an export and a backup leave calls out

**Fixed.**

**Who found it.** A model that tested the store and had written none of it.

**How it showed.** In [the script](../../test/repro/store-flipped-index-count-drops-records), `records` gave 1,936 of 2,000 and exited 0, and `backup` called that complete.

**Cause.** [The check of a range](store-flipped-index-bit-bills-twice.md) compared each entry with its row, and so could not see one that was missing.

**Fix.** A read also walks the range from both sides, and on until it has left a page. The entries must be in order, which finds a pointer to the wrong cell or page. In each page that it meets, the cells and the free space must add up, which finds a wrong count.

**Test.** `TestAnIndexThatHasLostEntriesGivesAnErrorOrTheRightRecords`, in which 32 readings were wrong before. `TestASoundIndexPassesWhateverWasAddedAndDeleted` guards against false alarms.

**Cost.** In one run on busy cores, a page of 5,000 small records took 29 ms in place of 24, and one record by its id 0.46 ms in place of 0.08. Calls do not pay it.

**What was rejected.** Counting the range in a second index would read every tenant's records for one tenant's page. Asking another member would not help a sole one.

A page that the disk has taken back whole still adds up, and so may one that SQLite has rebuilt since the damage. [Counts find those](store-stale-index-page-drops-records.md).
