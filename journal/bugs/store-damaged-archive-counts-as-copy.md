# A damaged archive counted as a full copy

**Found by** a model that tested the store and had written none of it.

**How it showed.** With 256 KiB of one `records.db` zeroed, nothing warned, the two sound members could be removed, and `records` then failed.

**Cause.** An archive's word was one row of its file, which no failed read ever lowered. SQLite notices no changed bit in a row at all.

**Fix.** Each record is stored with a CRC-32C, as a CBOR field that older builds skip. Any read that meets damage marks the file, which then counts for nothing. The whole file and its indexes are read at each start, daily, and anew for each removal. A damaged file is set aside only once another member can replace it, or on an operator's word. A removal also waits while the leaving member has records to merge back.

**Test.** `TestADamagedArchiveIsCopiedAgain` (pages, the header, a bit of a record and of a column), `TestAnArchiveThatSaysMoreThanItHoldsIsMended`, `TestARemovalFindsDamageThatCameWhileAMemberRan` and `TestTheLastCopyStaysThoughDamagedAndCanBeSalvaged`. The script is `test/repro/store-damaged-archive-counts-as-copy`.

Some 5,000 single flipped bits in a small file showed that the first check missed the index of calls between tenants, and believed a serial beyond the ledger's end.

**Cost.** 7 bytes a record. The routine check takes a fifth of a core while it lasts. A removal waits for a full read. A sole member with a damaged file lists and sends nothing until an operator acts. Rows of earlier releases have no checksum until they are copied.

**Considered and left.** A column for the checksum would have kept the last release from writing to the file after a roll-back. `PRAGMA integrity_check` holds one transaction for its whole length, in which the journal only grows. Readiness does not wait for the check, which would stretch a rolling restart by the size of the archive.
