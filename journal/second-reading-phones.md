# A second reading of the changed tests of phones, connections and fencing

A model that wrote none of the changes read each removed or altered line since c33e5c9 in the tests of `internal/sip/{auth,lamps,marks,registrar,tcprepair,tlsrecord,transport}`, `internal/server/{drain,health,holder}` and `internal/cluster`, in the audit's checker tests and in the simulation's connections. It read the differences, and did not run the tests against broken code.

| Test | Change | Verdict |
|---|---|---|
| tlsrecord `TestAnOldCipherWorksButCannotMove` | Removed; `TestEverySuiteMovesBetweenAnyTwoReads` no longer passes over unknown suites | Stricter for CBC. The fallback to crypto/tls also served a handshake without a random in its first record, which no test had, and [which now fails](bugs/trunks-tls-warning-before-hello.md) |
| tlsrecord's fuzzers, `TestAChangedOrRepeatedRecordIsRefused` | CBC added | Stricter |
| transport `TestAnOldCipherIsResetAndCounted` | Removed; CBC is in `TestConnectionsGoOnAfterACrashAtEveryStep` | Stricter for CBC, but **weaker** in one point: `arrival.go` still resets for the reason `cipher`, and no test names that any more |
| transport `TestAnOldCipherStaysBehind` | Became `TestAnOldCipherMovesToo` | Right, since it required the bug. It no longer checks an answer of false from `Movable` |
| transport `TestBytesThatOnlyTheDeadHolderHadEndInAReset` | Makes its gap from an outdated mark | As strict. Its old trigger must now end in an answer, in a test of its own |
| tcprepair, tlsrecord, transport: skips | `nettest.Lacks` fails in CI | Stricter |
| marks `TestAFencedBackupIsNeitherWaitedForNorAsked` | The old holder is fenced too | The same assertion, now for a crash only |
| registrar `TestAPhoneThatGetsAnothersPortEndsItsBindings` | One more assertion | Stricter |
| lamps, auth, holder, address, warden, health | Rigs, signatures and new tests | As strict; no assertion changed |
| audit `check_test.go` | Two excuses gone; one reset of a halting phone is a breach, where it took three | Stricter |
| sim `connection.go`, `moving.go` | Unanswered requests move with a packed connection | Kinder to the server, as the transport is. The model has no bound on them, while the transport has `maxUnhandled`, so it cannot show a loss beyond that |
