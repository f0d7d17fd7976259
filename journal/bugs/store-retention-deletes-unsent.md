# Retention deleted records that were never sent

**Found by** a model that tested the store and had written none of it.

**How it showed.** After a member had started with another cluster's disk, records were deleted while the webhook was down.

**Cause.** A serial of the foreign archive was stored as the receiver's progress. It was above all of ours, and progress named no history.

**Fix.** Beside the fix of [the foreign disk](store-foreign-disk.md), progress now names its history, and is cut back to what that shares with the present one. A member whose archive is of another history than the ledger neither sends nor deletes. Progress that an earlier release left beyond the ledger's end starts again from the first record.

**Test.** `TestAPlaceThatNoRecordHadIsNotTakenForProgress`. The script is `test/repro/store-retention-deletes-unsent`.

**Cost.** Where progress is in doubt, records are sent again.
