# Records that wait in a returning member's ledger are not merged back

**Found by** a model that tested the store, as a lead. It was shown with real members in one process.

**How it showed.** Two members confirmed records, and stopped before their archives had them. The third was forced. When the two returned, they set their ledgers aside with those records. That is usually the last half second's, and many more if the archives were full.

**Cause.** Only an archive's records were merged back.

**Fix.** Before a member gives up a ledger that a force has left behind, it replays it, and submits the records that wait there to the new one. A crash meanwhile only repeats that.

**Test.** `TestRecordsThatOnlyAReturningLedgerHoldsAreMergedBack`.

**Cost.** Such a member loads its old ledger once more. If the new ledger has not taken the records within a minute, the member logs that and joins without them, since the new ledger may be full until it does.
