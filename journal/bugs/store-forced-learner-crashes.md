# A learner that was forced crashed at every start

**Found by** a model that tested the store and had written none of it. `test/repro/store-forced-learner-crashes` shows it.

**How it showed.** `members force` on a member that still copied records ended each start with "panic: removed all voters". The sound members then stayed down too, since its log said that they were removed. A removed member crashed in the same way.

**Cause.** etcd's own force removes the others, but neither promotes a learner nor seats a removed ID again.

**Fix.** A learner writes its promotion and the removals to its log in one step, before etcd starts. A disk that knows of its own removal cannot be forced: the member withdraws the order, logs why, and leaves both logs as they are.
The ledger is now forced only once the root runs, so that it cannot go on alone after the root has refused.

**Tests.** `TestALearnerCanBeForced` and `TestAForceOfARemovedMemberIsWithdrawn`.

**Cost.** None measured.
