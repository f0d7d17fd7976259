# Second reading of changed tests: store, records, API and provisioning

A model that had written none of them read every removed or altered line, since c33e5c9, of the tests in `internal/{base,ledger,node,operation,provision,records,store}` and `cmd/stayline`. It read the differences, and did not run the tests. No test file was deleted or renamed, and no test became weaker.

| Test | Change | Verdict |
|---|---|---|
| Skips for a missing tool or privilege | `nettest.Lacks` fails in CI | Stricter |
| `TestAnInvitationMakesEachMachineItsNode`, `TestExtendFollowsTheCluster` | More assertions | Stricter |
| `TestAForceStandsAgainstMembersThatReturnFirst` | Counts elections in both logs, and compares the terms | Stricter |
| `TestAnOrderToFoundHoldsOnce` | Uses the notes of seats, and wipes the whole data directory | Stricter |
| `TestPollsOutliveASnapshotRestartsAndRemoval` | A read is repeated after "leader changed"; any other error fails | As strict about polls, which are its subject |
| `TestATenantInheritsNothingWithItsName` | The later call has a start, by which a namesake's calls are now told | As strict: the assertions are the same |
| The admin harness | `List` narrows by tenant, and `hungUp` holds 8 | As strict |
| The archive's `newSite` | Opens the ledger before it waits for all three to vote | As strict |
| The archive's `forceAndExpectAll` | Also calls `AcceptLoss`, as `members force` does | As strict |
| `TestAMajorityReturnsAfterFailedWrites`, `oldCopy`, `smallDisk` | Moved into helpers, with the same values | The same |
| Callers of `Post`, `expire`, `after`, `readLog`, `Begin` and `cutOff` | New signatures | The same |
