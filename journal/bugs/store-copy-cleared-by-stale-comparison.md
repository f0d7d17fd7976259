# A learner's copy was cleared by a comparison of its empty database

**Found by** CI, where `TestAFlawThatALearnerCopiesIsMendedInBoth` failed once.

**How it showed.** The leader found its root damaged, the other two members reported that they differ, and the flaw stayed in the leader and in the member that had copied it, for good.

**Cause.** A learner compares as soon as it knows a leader, which is mostly before the leader's snapshot is in place. It then compares revision 1, where every database is empty. All voters agree, which ends its time as a copy. Usually it noticed the new database only afterwards, and became a copy again. If it noticed between reading the revision and finishing its own digest, the agreement cleared the snapshot too. It then stood as an independent witness against the sound member. The damaged leader waited for it to recognize the flaw, which only a copy did.

72 runs on crowded cores did not fail. With a pause of 300 ms at that point, 3 of 3 gave CI's log.

**Fix.**

- An agreement clears only the database that was compared.
- That a database is a copy is saved at once. It had been saved after 10 s, so a crash could lose it too.
- The wait no longer depends on that mark alone. A digest carries the sum that its tally expects. A member that equals a flawed one takes itself for flawed if a third member holds just that sum.
- A member that equals a flawed one, and no sound one, does not vouch for its database while a voter has yet to answer. It had served the flaw for 20 s. It says so, and that wait no longer counts as a database that cannot be compared, which stopped a member after 20 s.

**Tests.** `TestASnapshotThatArrivesDuringAComparisonStaysACopy` holds a comparison until a snapshot has arrived. The case "that only one tally shows" of `TestTwoCopiesOfOneFlawDoNotOutvoteASoundDisk` shows the endless wait. Both fail without the fix.

**Cost.** One more optional field in a digest, which is not stored, and one more synced file at a join.
