# A slow PostgreSQL never caught up

**Found by** a model that tested the clients and had written none of the code. `test/repro/records-slow-postgres-never-catches-up` shows it.

**How it showed.** A trigger took 40 ms a row. Once 1,000 records waited, none arrived any more.

**Cause.** A batch was one transaction with 30 s, and was tried again at the same size.

**Fix.** A transaction begins at 100 rows, grows by an eighth up to 1,000, halves when it takes over 2 s, and falls to a quarter after a failure. It has 5 s and not 30, so that a frozen backend holds records no longer than that, and twice as long each time that this was not enough. What was delivered before a failure is stored, and the next try follows at once.

**Test.** `TestADatabaseThatIsTooSlowForAWholeBatchGetsItInParts`.

**Cost.** After an outage, the first 8,000 or so records take some 40 more transactions.
