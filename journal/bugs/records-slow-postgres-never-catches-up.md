# A slow PostgreSQL never caught up

**Found by** a model that tested the clients and had written none of the code. `test/repro/records-slow-postgres-never-catches-up` shows it.

**How it showed.** A trigger took 40 ms a row. Once 1,000 records waited, none arrived any more.

**Cause.** A batch was one transaction with 30 s, and was tried again at the same size.

**Fix.** A transaction begins at 100 rows and grows by half, up to 1,000 or to 20 s. It falls to a quarter after a failure. It may take three times as long as the last, between 5 and 40 s, and twice as long after a timeout,
so a frozen backend holds records for 5 s and not 30. What was delivered before a failure is stored, and the next try follows at once.

A first version also halved a transaction that [was merely slow](records-slow-commit-shrinks-to-one-row.md).

**Tests.** `TestADatabaseThatIsTooSlowForAWholeBatchGetsItInParts` and `TestADatabaseThatHangsIsSoonTriedAgain`.

**Cost.** A sender's first 2,000 records take about four more transactions.
