# A force dropped the last confirmed change, though the forced member held it

**Found by** a model that read the members' tests for orders of events that nothing enforces. Several forced a member without waiting until it had seen the last commit.

**How it showed.** Two members, as separate processes, confirmed ten writes and were killed. Whichever was forced came back with nine, in 6 runs of 6. The manual described that as a limit.

**Cause.** etcd's forced start drops the entries after the commit index on the disk. That index is not synced, and a follower learns it only after the client has its answer. The ledger already kept its whole log.

**Fix.** A force takes the root's whole log for committed, short of an entry that would remove the member itself. If the member stops before it has gone on alone, and then finds the others with a majority, it rejoins as a learner: they may have replaced those entries.

**Tests.** `TestAForceKeepsEveryConfirmedWriteThatItsMemberHolds` and `TestADiskThatWasReadiedForAForceDoesNotResumeBesideTheOthers`.

**Cost.** A change that was under way when the others were lost, and was never confirmed, can now take effect at a force.
