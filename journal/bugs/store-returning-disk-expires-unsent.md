# A returning disk deleted records that were never sent

**Found by** a model that tested the store and had written none of it.

**How it showed.** After `members force`, a disk with 2,000 unsent records returned, and retention deleted them before they were merged back.

**Cause.** Retention compared the serials of the old history with the receiver's place in the new one, as soon as the file was open.

**Fix.** The fix of [another bug](store-retention-deletes-unsent.md) covers it: a member deletes nothing until its archive has joined the ledger's history.

**Test.** `TestADiskThatReturnsAfterAForceKeepsItsUnsentRecords`. The script is `test/repro/store-returning-disk-expires-unsent`.

**Cost.** None.
