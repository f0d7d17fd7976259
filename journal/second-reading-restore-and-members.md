# Second reading of changed tests: restore, members and the history's load

A model that had written none of the changes read the diffs from 0d40c38 to 0249648, and asked of each whether it is as strict as before. It ran no mutants.
It read the tests of the store, the ledger, records, the node, the operator's tools, provisioning and `cmd/stayline`, and the scripts in `test/repro`. None was removed.

| Test or script | Change | Verdict |
|---|---|---|
| `history/check.py`, `hung_up` | A call whose record has the cause `operator` skips the rules on dialogs, audio, endings and records. | **Weaker.** The product's own word excuses the call, even in a run without operators, and `check_operators.py` does not check that the hang-up was asked for. |
| `history/check.py`, R14 | A webhook's record is compared with the listed one by instants, where it was by text. | **Weaker**, a little. It allows the sender's own time zone in a webhook's record, and the manual names none. |
| `history/run.py`, `site_kit.py`, `main.go` | More faults and layouts, and a secret file for each node. The worse of two checkers gives the exit status. | As strict. The defaults give the same addresses and faults. |
| `history/README.md`, `history-slow-hook-bills-late-bye-over-tcp` | Only text | As strict |
| `TestABackupOfMuchMusicAndLargeRecordsIsRestored` | Reads the music piece by piece, and compares each piece's hash. | As strict |
| `TestOrdinaryCallsLeaveRoomForAnEmergencyCall`, and the ledger's `export_test.go` | The limit is the manual's 384 MiB, written out, where it came from the product's constants. | Stricter. Both sides of the limit are still tried. |
| `TestHEP` | Also checks the seconds. | Stricter |
| `TestANumberMovesBetweenTenants` | Changes the tenant's caller ID before the move. | As strict. The rule changed, and `TestATenantCannotLoseANumberThatItShows` holds the refusal. |
| `TestEveryColumnIsCheckedForASpreadsheetsDamage` | Four more cells are refused, and one more is kept. | Stricter |
| `newSite` | Waits until each member has every write. | As strict. Its tests no longer meet a member that lags by chance, but `TestAForceKeepsEveryConfirmedWriteThatItsMemberHolds` forces one on purpose. |
| `TestABadDiskRejoinsAsALearner` | Waits until the others have heard how far the member got, in place of 1 s. | As strict on the outcome. It no longer implies that they hear within 1 s. |
| `siteWith`, `flip`, `flipRunning`, and `TestACopyGoesOnComparingWhileAVoterIsSilent` | Wait for the tally, and hold etcd's writes during a flip. | As strict. A flip before the tally has seen the value is left out. |
| `TestTwoCopiesOfOneFlawDoNotOutvoteASoundDisk` | The three cases remove the same tallies, and a fourth removes one. | Stricter |
| `TestAFlawThatALearnerCopiesIsMendedInBoth` | A read that fails no longer passes for the flaw. | Stricter |
| `TestAForceOfARemovedMemberIsWithdrawn` | The test writes the removal into the log, where it retried until the member had applied it. | The assertions are the same, but the disk is now partly the test's own work. |
| `TestADiskIsForcedOnlyAtItsOwnEndpoint`, `TestPollsOutliveASnapshotRestartsAndRemoval` | The same steps, in a helper | As strict |
| `TestAFounderThatNotedOthersNeverServesAlone`, `TestANodeLearnsThatItsHistoryWasGivenUp` | Each waits for the condition that its name assumes. | As strict |
| `TestAForceOfAnyOldCopyIsNeverUndone` | Calls `forcedTerm` on a member that knows of no era. | As strict |
| `storetest/cluster.go`, and the members' `export_test.go` | New hooks, which do nothing unless a test uses them | As strict |
| `changes_test.go`, `alarm_test.go`, `office_test.go` | Only new tests | Stricter |

Both weaker places were mended in 7c85780, which the same model read. Only a hang-up that an operator asked for now excuses a call. R14 compares text again, since sinks now get their times in UTC.
