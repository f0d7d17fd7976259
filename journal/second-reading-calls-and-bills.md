# Second reading of changed tests and judges: digits, bills and the simulation's exact rules

A model that had written none of the changes read those from 0d40c38 to 72430a3, and the simulation's judge from 1bec263. It asked of each whether it is as strict as what it replaced. It ran no mutants and no seeds.
Tests to which cases were only added are left out, and so is the lab's `judge/fencing.go`.

## Tests

| Test | Change | Verdict |
|---|---|---|
| `TestEndThatHoldsThroughATakeoverIsBilledToALaterOutage`, `TestSilentEndThatHangsUpAtAServerWhichIsCutOffAndThenDrainedIsBilledUntilThen` | Each gained a case without a BYE. | Stricter. The case with a BYE has the old assertion. |
| `TestOwnerThatIsLostSoonAfterAnOutageDoesNotMakeABillShorter` | The same, and it bounds the bill from above too. | Stricter |
| `TestDrainWithFixedAddressesKeepsToTheCarriersRate` | Its call is 3 s old when the drain begins. | The rule changed, and a new test holds a younger call to the new one. |
| `call/presence_test.go`, `transfer_test.go`, `world_test.go` | A filter and a set-up became helpers, and the world notes stays. | As strict |
| `owner/open_test.go` | Removed. Its one test moved to `order_test.go`, where it must pass and has one more assertion. | Stricter |
| `owner/order_test.go` | Server 3 answers a Flush at once. | As strict. The assertions are the same, and server 2 still withholds its answer. |
| `router/router_test.go` | The rig can be suspended. | As strict. No old test suspends it. |
| `sim/bills_test.go`, `decided_test.go`, `outage_test.go`, the rest of `twofaults_test.go` | Helpers | As strict. The cases, steps and margins are the same. |
| `test/mutants`, the lease's margin | The pattern follows `ClockError`. | As strict. It makes the same cut. |
| `test/repro/calls-digit-lost-in-link-blip` | It wants the confirmed digits, where it wanted both. | **Weaker**, as the promise changed: the digit in the blip is still lost, and now gets 500. It is stricter about repeats, which the first form could not see. |

## The lab

| Judge or phone | Change | Verdict |
|---|---|---|
| `judge/bills.go`, `calls.go` | No excuse for a transfer that was given up. | Stricter |
| `judge/judge_test.go` | Two tests of excuses became doctored runs that must fail. Two doctored runs at the edge of the first excuse are gone. | Stricter. The new run fails on a shorter bill than one of them, and on the same as the other. |
| `traffic/doubt.go`, `call.go`, `action.go` | An attended transfer that was given up goes on if the cluster made it. | As strict. The two ends' audio and bill are judged, and ends that are not joined still count as stuck or lost. |
| `traffic/transfer.go`, `ring` | A blind target declined once its transfer was over. | It was **weaker**: a target that the cluster left ringing after a failure, or rang twice, no longer counted as stuck. **Mended** in 2df6abe, so that it declines only if the transferor gave up. |

## The simulation

| Judge or model | Against 0d40c38 | Against 1bec263 | The [proof](bugs/sim-excuses.md#allowances-that-became-exact-rules) |
|---|---|---|---|
| No excuse for a ring-back | Stricter | Stricter | Needs none |
| A callee that was never bridged | Stricter. It has a least bill again, and a cancelled one must be billed 0. | As strict or stricter, since fewer faults count as its trouble. | Holds |
| A holding end that goes without a BYE | Stricter. Its last message now bounds the bill from above too. | **Weaker** below, and stricter above | Holds. The test's digest has the times and sizes of packets and the times of writes, and not their contents. The end sends nothing between the two times, so those cannot differ either. |
| A REFER that lay through an outage | Stricter, since either result passed. It counts from the first reading and not the sending, so it newly excuses a REFER that was read late and then waited 32 s. | **Weaker**, as the promise changed | Holds. Only one of its three seeds was traced. The rule reads when the cluster itself decided, which leaves that 2 s after the outage, as before. |
| The first packet after a gap | Stricter: 5 ms for 200 | **Weaker**, like the next row | Holds |
| The first packet at a new anchor | **Weaker** by 5 ms, or by an election | The same | Holds, since the store takes no write sooner. At first any slow write or link message of any call in the last 600 ms excused it too, which the proof did not cover. That was **mended** in 789eefb. |
| `troubleAt`, `timeToSave`, `hope`, a callee's start, a mute before a fault, a ring-back after a failure, joined and dismissed legs | Unchanged | Stricter | Each keeps a part of an old excuse. |
| The rest of a frozen handler runs first, a verdict is aged, and a message that was read outlives its address | The model changed, and no judge did. | The same | A real node does each of these. |
| `noStore`, `urgentStalled` | Only stories set them. | The same | Needs none |

Every simulated server has the same calendar, and so has every node of a test on one machine. So nothing checks what a difference of up to 50 ms, which the manual allows, does to the dates of forwarded messages.
