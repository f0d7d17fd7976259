# A copy of `records.db` lacked the latest records

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** Copied from a member that had been killed 10 s after its last record, the file had no records at all.

**Cause.** They were in SQLite's journal, which was moved into the file only each 8,192 pages, and the manual did not name the journal.

**Fix.** The journal is moved into the file whenever no record is pending. A crash can always come between the two, so the manual now says to copy `records.db-wal` too.

**Test.** `TestAQuietArchiveHasItsRecordsInTheMainFile`. The script is `test/repro/operator-records-db-copy-lacks-records`.

**Cost.** Two more syncs after each burst of records in a quiet cluster.
