# Leads in the store, the records and the API

| Lead | What was tried | Outcome |
|---|---|---|
| The 3 s limit on unanswered packets may cut a PostgreSQL batch that waits on a lock. | The table was locked for 30 s with 3,000 records waiting. | No bug. At most one session waited, and all had arrived 0.3 s after the lock ended. |
| A frozen PostgreSQL backend holds records for 30 s. | A test with a server that never answers | [A bug, fixed](bugs/records-slow-postgres-never-catches-up.md) |
| A missing `sslrootcert` ends `serve` with status 2. | A test | [A bug, fixed](bugs/operator-missing-authority-stops-node.md) |
| `secret accept` of another secret in the middle of a change | Reading, and `TestAStepWithAnotherNewSecretIsRefusedOrMended` | No bug. It is refused once this node or another uses the new secret. Before that it replaces it, and `secret use` refuses until all agree. |
| `hangup` returns before its save. | Reading | [A bug, fixed](bugs/api-hangup-confirmed-before-saved.md) |
| An old node refuses `former_tenants` and `restored`. | Reading | No bug. It refuses the unknown field and changes nothing, as a build should for what it cannot read. The changelog has the step. `restore --records-only` sends neither. |
| Read-only tokens see the emergency webhook's URL. | A test | [A bug, fixed](bugs/api-read-only-token-sees-webhook.md) |
| `refused resend` delivers each record three times. | A test | [A bug, fixed](bugs/records-receivers-get-null-and-repeats.md) |
| A disk that is forced at another address does not start again. | A test | [A bug, fixed](bugs/store-forced-at-another-address.md) |
| A cluster twice did not start in 30 s on crowded cores. | [Many starts at once](slow-starts.md) had shown only starvation. Slowed syncs were tried as well. | They showed [elections that never finished](bugs/store-election-undone-by-turns.md), now fixed. It is not known whether those two starts met that. |
| A cloned disk votes in the ledger under its twin's name. | Reading | [Fixed before](bugs/store-cloned-disk-runs-as-twin.md), for both logs |
| A forced member resumes with a diverged log after members were added. | The models of histories, and forces of a learner and of old disks | Two bugs, fixed: [a learner](bugs/store-forced-learner-crashes.md) and [an old image](bugs/store-force-from-old-image-undone.md) |
| A leader's snapshot spreads a flipped bit. | A bit was flipped in a running leader, and a learner copied it. | [A bug, fixed](bugs/store-copied-flaw-outvotes-sound-disk.md) |
| With a read-only disk, `status` says "member not found". | A member was started on a disk that was mounted read-only. | No longer. It says that the disk refuses writes, and votes again once that is mended. |
| The `raft-*` folder and the secret's are not synced. | A search for every write and renaming outside package `durable` | Both are synced now. etcd's own renaming of a snapshot [was not](bugs/store-power-cut-after-snapshot-empties-root.md). XFS is still untried. |
| A panic in one call's step ends the server, and its heir loads the same call. | Reading | True: nothing catches it. No input is known that causes one, so there is no case to test. An heir would meet it only if the same event came again. |
| A loop tripped the watchdog just after an outage, on crowded cores. | Reading | Not repeated. The watchdog counts only one function that keeps the loop, and the cost of a false alarm is a takeover. |
| The era of a force comes from the wall clock. | Reading, and a test with an era ten years ahead | [A bug, fixed](bugs/store-force-ordered-by-clock-alone.md). A clock that is ahead harms no later force that knows of this one. |
| Members of 1bec263 cannot compare digests with today's. | Three processes were upgraded in turn, and rolled back. | [A bug, fixed](bugs/store-upgrade-sets-sound-disk-aside.md) |
| A PostgreSQL batch shrinks only after long time-outs. | Reading | True, and only a delay. If transactions of 1,000 rows suddenly cost 1 s a row, one sender's time-outs add up to 155 s before rows go again. Shrinking sooner [starved a database whose commits are slow](bugs/records-slow-commit-shrinks-to-one-row.md). |
| PATCH passes over a nested field in another case. | A test | [A bug, fixed](bugs/api-patch-ignores-field-in-other-case.md) |
| A returning member joins the ledger 6 to 10 s after the root. | Members returned with kept disks, with empty ones and after a removal. | [A bug, fixed](bugs/store-ledger-joins-late.md). Only the last case showed it. |
| Records that are only in a returning disk's ledger are not merged back after a force. | A test | [A bug, fixed](bugs/store-returning-ledger-loses-records.md) |
| An import hung for 8 s while another server lost its packets of over 1,400 bytes. | Reading | No bug. An import waits until every live server uses it, and at its time limit names those that do not. |
| A `records.db` beside a journal from another time may give part of a listing. | Reading | Not shown. SQLite cannot tell that the two do not belong together. The check at each start should find the broken pages or indexes, but queries are answered while it runs. |
| With full archives, a waiting record that supersedes an earlier one stops every query and backup. | `TestFullArchivesListWhatTheyWouldWithRoom` | A bug, fixed. A query now leaves the file's record out and gives the waiting one. |
| Beside a member of c33e5c9, a removal checks less. | Nothing | That release no longer runs beside this one. |
| A removal takes a disk for hung after 1 s. | Reading | True. The limit now [follows that disk's syncs](store-timeouts.md). |
| A crash between the root's force and the ledger's leaves the ledger's order behind. | Reading, and the table of starts | No bug. The order is meant to outlast a crash, and the ledger is forced at the next start. |
| A merged record that was never committed supersedes a true bill. | Reading | Not shown. An owner proposes a record only once it has seen the call end, and it supersedes only that of a later owner. |

The other leads of the lists have their own files: [the year 10000](bugs/records-time-past-json.md), [a sender that is cut off](bugs/records-cut-off-sender-keeps-role.md), [repeated commands](bugs/api-repeated-command-reports-failure.md),
[a resumed history](bugs/api-history-resumed-in-snapshot.md), [a location in a trace](bugs/api-trace-shows-geolocation.md) and [another tenant's music](bugs/wrong-tenants-music.md).
