# Replacing each disk in turn lost every call record

**Found by** a model that tested the store and had written none of it.

**How it showed.** Each disk was emptied only after `members add` had returned and `status` was clean. `records` then listed 0 of 150,000, and exited 0.

**Cause.** Promotion, readiness and `members add` looked only at the two logs. When no archive was left to copy from, the members gave the records up by themselves.

**Fix.** An archive says why it lacks records. While it does, the member is not promoted or ready, `members add` waits, and `status`, `doctor` and `members list` say so. Records are given up only after `members give-up-records` or `members force`; until then queries fail. An archive that was whole in the last 5 s still counts, because the slowest member of a busy cluster is often a moment behind. One that was emptied gets no such grace. `restore --records-only` now also reads a `records.db`.

**Test.** `TestAnEmptiedMemberVotesOnlyOnceItHoldsTheRecords`, `TestRecordsAreGivenUpOnlyOnAnOperatorsWord` and `TestAMemberWithoutItsRecordsSaysSoUntilTheyAreGivenUp`. The script is `test/repro/store-disks-in-turn`.

**Cost.** The store has one voter fewer for as long as an emptied member copies. With every archive lost, new records wait in the ledger until an operator acts, and at some three million new calls are refused.
