# Second reading of the changed tests of connections, the audit, the lab and the relay

A model that had written none of these changes compared each changed or removed test and check with what it replaced, up to 305cdd1. It read them, and ran no mutants.
Three are weaker, each in one respect.

## Since 0d40c38

| Test or check | Change | As strict? |
|---|---|---|
| `judge/fencing.go` | `leftInConnection` no longer excuses an old request within 1 s of an adoption. | Stricter |
| `TestAnHeirMayCompleteWhatWasBeingWrittenToAConnection` | Removed. Its story must now fail. | Stricter |
| `TestAnEndThatWaitsForATransferWhichItsPhoneGaveUpIsBilled`, and two stories of wrong bills | The judge's allowance for a transfer that was given up is gone. The bill that this test let pass must now fail, which covers both stories. | Stricter |
| `TestOnlyPhonesBehindNATAreKeptAlive` | Now `TestEveryPhoneOnUDPIsKeptAlive`. The rule changed, and both phones' counts are exact. | Yes |
| The two tests of a phone that backs off | They share `backOffThrough`, with the same steps, waits and checks. | Yes |
| Three tests in `held_test.go` | They use `withPhone`, `sendUnacknowledged` and `phonesBytes`. | Yes |
| `path_test.go` | The path forwards ICMP. | Yes |
| `crashRig.succeed` | After an outage the heir's start counts as 2 s later. No check changed. | Yes |
| `crashRig.dialCarrier` | Its listener has a deadline. | Yes |
| `TestACarriersForgottenConnectionIsMadeAgain` | It also sends an INFO, and checks each connection's first message. | Stricter |
| `TestAPhoneThatComesBackIsTriedAgainSoon` | A kernel before 6.15 fails it in CI, where it was skipped. | Stricter |
| `TestAMarkWithACipherThatThisReleaseLacksEndsInAReset` | It calls `Reset` itself, as the registrar does. | **Weaker.** It required that the transport reset the connection unasked, and would now pass if that never happened. The count of the reason is still checked. The old form failed 4 of 20 runs. |
| `TestACallIsToldThatItsPhoneIsStalledAndTheConnectionIsKept`, new in 1838f34 | It now calls `stall` itself. | **Weaker** than its first form. It no longer shows that a phone's stall is found, or that real held-back bytes end it. Two tests with a carrier cover the finding. |
| `world.move` in the lamps' tests | A lost server leaves the view after 150 ms, as it does once its calls are claimed. No check changed. | Yes |
| `audit/check/connections.go` and its tests | A reset is excused only if three more servers were lost, where one did. The loss of three in all is a new breach. | Stricter |

## Since 1bec263

| Test or check | Change | As strict? |
|---|---|---|
| `TestShortRun` in `audit` | Twelve rules are no longer excused. Its files are in memory, so it meets no real disk. | Stricter, in easier conditions |
| `audit/check/troubles.go` and its tests | A cut from the phones is excused only if a status showed the server without an address, and its audio is checked even then. A cut of under 4 s is always excused, where one of 3 to 4 s could be checked. The rig's cuts last 6 to 8 s. | Stricter for every fault that the rig makes |
| `audit/agent/srtp.go` | A packet under a refused key is excused for only 1 s after a later offer. | Stricter |
| `cmd/stayline/lab_test.go` | A starved run is no longer excused, in `expect`, `TestDemo` or the test of shares. One scenario has the shipped lease, and none has a longer one than before. Runs have their own cores, and files in memory. | Stricter, in easier conditions |
| `TestAudioFlowsAtEveryStepOfAPlannedMove`, `TestACallAnsweredInAMoveIsHeardAtOnce`, `TestTheHeirLearnsASourceThatIsReportedLate` | They run on a stepped clock, never skip, and check the packet's source too. | Stricter |
| `TestDrainLosesNoPacket` | It runs on the stepped clock, and never skips. | Stricter |
| `TestAudioForALapsedServerWaitsForItsHeir`, `TestAudioForAnExpectedAddressWaitsForItsAnchor` | They have one try, where any of many could pass. | Stricter |
| `TestAnOrderToTheHeirEndsTheOldAnchor` | `drops` replaces `misses`. | **Weaker.** It watches 8 ms of the relay's time, where it watched 150 ms, so a packet that a timer sent on later would pass. It is stricter in that a busy machine cannot drop the packet for it. `drops` should move the clock past `parkTime`. |

After this reading, `drops` was made to watch for twice `parkTime`, and the test of a stalled phone got its first form back. The test of an unknown cipher no longer calls `Reset`; its phone sends a keep-alive. Those three changes were [read a second time](second-reading-late-fixes.md) too.
