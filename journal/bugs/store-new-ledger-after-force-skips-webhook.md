# A new ledger's records were never sent

**Found by** a model that tested the store and had written none of it.

**How it showed.** A member was forced, and within 71 minutes an empty ledger was begun. The webhook got no new record.

**Cause.** A force adds 2^32 to the serials, and a new ledger's start at the time in microseconds. The receiver's place was above them all.

**Fix.** The fix of [another bug](store-retention-deletes-unsent.md) covers it: a receiver's place names its history, and counts for nothing in a ledger that does not know that history.

**Test.** `TestAPlaceInALostLedgerHoldsBackNoRecordOfTheNext`. The script is `test/repro/store-new-ledger-after-force-skips-webhook`.

**Cost.** The receiver is sent the old records again.
