# An emergency call needs the store

**Found by** a model that held the manual's pages against one another.

**How it shows.** An emergency call waited, or got 503, in four cases.

| Case | Now |
|---|---|
| The call loop's queue is full | It passes no bounded queue: it is authenticated and admitted on the goroutine that read it. |
| 65,536 writes wait for the ledger | **Fixed.** Its admission is tried again every 20 ms, for as long as its caller waits. The test is `TestOnlyAnAdmissionThatInsistsWaitsForABusyLedger`. |
| The store cannot write | It waits for up to 32 s. **No fix is possible** within the brief: a server without a majority must stop acting, and a call that rang before it was stored could have two owners, or no record. |
| Three million records wait for the archives | **Open.** The ledger refuses every admission, and cannot tell an emergency call. Teaching it changes a replicated command, so old and new members would have to refuse to mix. Servers cannot keep a reserve instead, since the ledger tells them the number of those records and not their size. |
