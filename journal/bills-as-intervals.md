# A bill as an interval

## Problem

A third list of wrong bills had 16 scripts. [The evidence](bills-from-evidence.md) was kept as facts, but two things were not:

- **The end of a cleared leg was an assumption.** It was the time of the step, moved by a case for each known way in which our BYE could wait. Five scripts were further ways, and none had a doubt.
- **An heir had the proof that some condition had saved.** A call of 71 s was billed 2.4 s.

The simulation's judge let a cleared leg end with its call, and so saw neither.

## The properties

They were written before the fixes had landed, and run against the code without them.

| Property | Before | After |
|---|---|---|
| The simulation's judge, with a cleared leg's true length held against its doubt, on 2,800 seeds | 34 seeds fail, by up to 42 s with no doubt | None |
| `TestEachLegLastedAsLongAsItsBillSaysWithinItsDoubt`: 1,000 calls of up to 110 s, with pauses, holds, challenges and faults of which the call is not told | 31 outside their doubt, and 49 over 31 s short | None in 6,000 |

## Design

1. **Only the end's own word closes its bounds.** `GoneBy` is its BYE, its 481 or its 200 to our BYE. That 200 proves it there when the BYE left, and its anchor is asked meanwhile. An end that gives none of them has a doubt. So a new way of delaying our BYE needs no case.
2. **The heartbeat vouches for every end that was not saved as stale.** A stored end has a `Renewal`: its owner will save it before its last sign is 30 s old. The heir raises its proof to the loss less 30 s. Frequent probes follow the same rule with 0.35 s, which replaced three cases.
3. **One function chooses between the bounds.** `Bill.centred` adds up to 0.75 s if the bill is then right to 1 s for both. It replaced the cases for a planned move, a callee's three copies and our lost BYE.
4. **One wait for the end's BYE** replaced four.

| Option for an heir's proof | |
|---|---|
| Save each call every 30 s | Rejected on paper: 1,000 writes a second at 30,000 calls. |
| A second time in the heartbeat, the oldest proof among the server's calls | Rejected on paper. It gives the same bound, needs a walk over all calls each second, and one late probe would age every call. |
| **A promise in the stored end, and a save when it would break** | Chosen. A plain call still takes five saves. Idle ends are probed after 28 s, so that one which answers never breaks it. |

## Cost

- A record waits for the answer to our BYE also if the end's audio has proved its length. If that never comes, it waits 2 s after the audio stops, and up to 32 s while that goes on. It used to wait 1 s.
- Idle ends get 7% more probes. A call without any audio takes one more save and two more OPTIONS, once.
- A stored end is 2 bytes larger. The promise needs level 5, and each live call is saved once for it within a minute of the upgrade's finish.

## What I got wrong

| Guess | What showed it |
|---|---|
| A talking end is saved anyway at its first packet, so its promise can begin then. | That save is for its source address. The property's anchors learn none, and 11 calls were billed 0 s. The promise now begins at the answer. |
| No report from an anchor means that its end has stopped. | Silent seed 176, and a holder that answered nobody for 45 s. Only a reported stop shortens the wait. |
| The interval between two pulses makes it needless to date a BYE by them. | Three stories want 0.1 s, and no doubt after three lost copies. It is back. |
| Any narrow interval may be centred. | A BYE's third copy has a likeliest time, and centring put it 0.6 s late. |

## Runs

| Run | Result |
|---|---|
| 30,800 fresh seeds, midway through the work | No bill was outside its doubt. Two had a needless doubt, of which one is fixed, and one seed had [a stale probe](bugs/rare-seeds-of-bills.md). |
| A recorded load with 5,208 bills, whose hang-ups fell around 14 faults | Four were short with no doubt for [a cut-off holder](bugs/cut-off-holders-stop-taken-for-hang-up.md), and one for [a cancelled phone](bugs/bills-answer-before-held-cancel-billed-nothing.md). One call through a menu ended after its callee, as it should. |
| The same after those fixes, with slow disks and 4,029 bills | 18 [cancelled callees' legs](bugs/answer-before-any-response-is-read-billed-nothing.md) were wrong, and three transferred calls are [a lead](leads-level-5.md). |
| After the fixes of those legs, slow disks and 10 faults, with 1,350 bills | None was outside its doubt. |
| The same with fixed addresses and five lost servers, with 1,473 bills | No leg was outside its doubt. Two phones answered at a lost address, and their legs of 7 and 9 s have a doubt of 32.5 s. The load's judge took them for put through, and so flagged their calls. Both were read, and are right. |

## What is left

The package has grown from 2,872 lines to 3,073, and 25 of them still ask whether an end was rerouted. Each of these could become a bound, but stories pin their exact times:

- Three routines date a BYE on UDP: by runs of copies, by one gap, and by two pulses. One could keep the set of ages that fit all proofs and copies.
- `sentBy` has three cases that bill the middle of 1.5 s and call it exact. As bounds they would add to a late start and give needless doubts, so the start needs the same treatment first.
- A silent end's BYE on a connection is still presumed prompt unless the transport reports a stall. A delay that it does not notice gives no doubt.
