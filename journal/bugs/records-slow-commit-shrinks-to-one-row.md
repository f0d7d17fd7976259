# A database with slow commits was sent one row at a time

**Found by** a model that tried to break [the fix before](records-slow-postgres-never-catches-up.md), which caused it. `test/repro/records-slow-commit-shrinks-to-one-row` shows it.

**How it showed.** Where each transaction took over 2 s whatever its size, records went at 0.45 a second for good.

**Cause.** Each slow transaction halved the next, which was no quicker.

**Fix.** Only a failure makes a transaction smaller. A slow one gets more time.

**Test.** `TestTransactionsSettleAtAUsefulSizeWhateverTheirCost`.

**Cost.** None.
