# A member that is taken back joins the ledger late

**Found by** a model that tested the store, as a lead.

**How it showed.** `members add` of a removed member that still ran took 3.9, 5.5 and 18.3 s in three tries. The member voted in the root long before it did in the ledger.

**Cause.** Each join removes a seat, so after ten a member may try only every 10 s. The ledger's wait for a seat in the root counted as a join each time it looked, and used the ten up at once.

**Fix.** What a member has to wait for is checked before the join is counted. In the root, that is the removal of another member of the same name. The same three tries then took 0.6 to 0.8 s.

**Test.** `TestWaitingForTheRootDoesNotSlowTheLedgersJoin`.

**Cost.** A removed member that is left running has the ledger commit up to ten empty entries a second, as it already had the root.
