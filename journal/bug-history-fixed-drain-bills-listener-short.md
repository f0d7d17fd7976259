# A call with a muted phone was billed only until a drain

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** With fixed addresses, the server of a muted phone that accepts any OPTIONS was drained. The carrier hung up 20 s later, and a call of 22 s was billed 2.7 s.

**Cause.** Probably `End.Cleared`: the end stays `Rerouted`, so its 200 to our BYE proves nothing, and the test of its stack discounts its answers to OPTIONS.

It is open.

**Test.** `test/repro/history-fixed-drain-bills-listener-short`.
