# After a force, answered calls had no record, and receivers kept wrong bills

**Fixed.**

**Who found it.** A model that tested forces of lagging members under load, and one that read the journal.

**How it showed.** After nine forces, 40 answered calls had no record, and one listed record changed. That run was not repeated. In [the script](../../test/repro/store-force-strands-live-calls), 20 calls had 10 records, and the webhook kept a wrong bill for all 10.

**Cause.** There were three.

- A returning ledger gave back its records, but not its live calls.
- The forced member's estimate for a call that had ended was sent at once, before the disks with the true record were back.
- The record with the earlier last owner always won, even if it had never been committed and the call had gone on.

**Fix.** A merge makes a record of each such live call, billed until its owner's last heartbeat, with the rest as doubt. From level 3 a force notes whom it leaves behind, and senders stop at an estimate until those are back or removed, for up to 10 minutes. Of two records, one that shows that the call went on now wins, then one whose end was seen, then the one with less doubt.

**What no fix can do.** Take two runs in which the forced member has the same disk and no other returns. In one a call ended and its record was delivered, and in the other it was live to the last. The member must send a record in the second, and so sends one in the first. The receiver takes that for a repeat, and keeps the true one.
Nor can it know whether a disk will return in a day. After the 10 minutes a receiver keeps the estimate with its doubt, and the listing changes when the true record comes.

**What was rejected.** Sending only what every member holds would stop all delivery while one is down. Keeping estimates out of the listing too would leave calls without a record for as long as the wait.

**Test.** `TestACallThatIsLiveOnlyInAReturningLedgerGetsARecord`, `TestAnEstimateWaitsForTheMembersThatAForceLeftBehind` and `TestTheRecordThatKnowsMoreOfItsCallSupersedes`.

**Cost.** If a former member stays away, receivers get their records up to 10 minutes late.
