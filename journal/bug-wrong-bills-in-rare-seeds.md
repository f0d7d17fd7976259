# About one seed in 5,000 gave a wrong bill

**Open** in part: see [what is left](#what-is-left).

**Found by** the simulation at 1048c6f2, in eight seeds that no fix had seen. Fresh seeds and a lab with slow disks then found the others below.

## The common cause

A bill's bounds rested on estimates: the date of a fault, one gap between two datagrams, or a heartbeat. When the estimate was wrong, so was the bound, and the record had too little doubt. Three rules replace them.

1. **A callee's answer is bounded by proof alone.** If any trouble may have lost a copy of its 200, it may have answered at any time since it last rang. The trouble's date no longer enters.
2. **No single datagram dates a BYE.** A gap between two copies is a guess until a further copy confirms it.
3. **A heartbeat vouches only for what is saved.** It carries the arrival of the first hang-up that is not.

| Seeds | Cause | Change |
|---|---|---|
| Harsh 5000626; 5032574, 12024940, 15002480, 15028981; loan 143 | The holder had forgotten the fault or its beginning, or the fault was dated too late. | Rule 1. Audio from before the 200 also shows that copies were lost. |
| Site 501479 | The network repeated a 180 after the 200 had been lost. | One that closely follows a lapse counts as of 1 s earlier. |
| 5032961; harsh 5060441 | A stray copy, or one read at a thaw, made a gap of 0.5 s. | Rule 2 |
| The lab with syncs of 2 s: 2 to 4 s too long | An urgent heartbeat overtook the save of a BYE. | Rule 3 |
| Default lease 58 | The bounds left 985 ms, and one of them was 100 ms off. | An end may have left 150 ms after its last packet. |
| Silent 5060243 | A 200 to OPTIONS was thrown out, though it came before touch was lost. | Only later ones are. |
| Drain 5060067, 12002144 | Trouble that was over while the end still talked made its BYE late. | It no longer does. |
| Silent 5050092, 13008016, 13032961, 13082543 | An end was out of touch, and its re-INVITE showed nothing. | Its ACK on a connection brings it back. On UDP it is probed at once, and the re-INVITE counts if no BYE comes. |
| Silent 5020124, 13075473 | A lease that had been stretched to 1.4 s dated an outage that much late. | The presumption ends 0.5 s after the last renewal. |
| Silent 12002136, 12002332, 12002361 | The 481 to our BYE was not saved, and an heir billed until that BYE. | It is saved. |
| Silent 12001653; drain 12001794 | A planned move was taken to have begun 0.5 s earlier, and half of a BYE's possible delay was taken off. | The move has its own date, and copies are drawn. |
| Harsh 13017632 | A few probes that failed just after an outage voided an anchor's witness of all of it. | They do so only if they go on failing for 1 s. |
| Harsh 18011100, 18021779; 17033471 | An heir of a ringing call took the callee's audio, or its 200, for a sign that it still rang. | The time of its last ringing is stored. |
| 17003337 | A BYE came 6 s after a 481, and passed for a first copy. | None does that follows a 481 by 0.5 s. |
| 17052836 | A caller's ACK died with a fixed address, and only its anchor had a lapse. | That too puts the start in doubt. |
| 15001148 | A talking end's BYE drew no copies, and its anchor then knew nothing. | Any late BYE on UDP draws them, until audio makes that needless. |
| Harsh 19042652 | After a fault our BYE does not wait for the caller's ACK, which may have been lost. Here the 200 had been lost instead. The BYE got 481, a copy of the 200 then began the dialog, and the caller stayed in it, unbilled and without audio. | After a 481 to such a BYE the 200 is repeated, and another BYE follows the ACK. A wait of 250 ms for the ACK would have ended before the caller's address had moved. |

## What I got wrong

| Guess | What showed it |
|---|---|
| A 491 may come from an end that has hung up, so it proves nothing. | Silent seed 39 was then 27 s short. The bill had been right, and the judge did not count a 491 as a sign. |
| An ACK shows that the end was there, if no BYE follows. | An end that has dropped its call acknowledges the 200 that an heir repeats. 2 of 1,500 silent seeds were up to 15 s too long. The ACK now counts as of its request. |
| Every provisional response that is marked late should be ignored. | Drain seed 41 had a doubt without a fault. |
| Every bound may be 150 ms off, so a doubt should be stated from 850 ms on. | 2 of 100,000 seeds had a doubt without a fault. Only a last packet has that error. |
| The next copy after a telling gap comes within 4 s. | In the property test the network lost it, and the guess stood. The wait is 8.5 s. |

## The price

A late BYE is answered after 1.5 s instead of 0.5 s. A callee that answers just after a fault has a doubt as long as its ringing, where it had one as long as the fault.

## What is left

Two kinds of bill are within their doubt, but shorter than the simulation's judge thinks that they could be.

- Loan seed 15025334: a heartbeat told of an unsaved freeze, the store then hung, and the owner was replaced. The heir dated its loss from the freeze, 3.7 s too early. The heartbeat would need both times.
- Silent seed 13012953: a silent end went without a BYE, and the later copies of its last re-INVITE had been dropped while its owner was looked up. It is billed to the first copy, 1.5 s sooner.

Others are right, and state a doubt where the judge sees no fault. In 18046692 a takeover outlasted the judge's time for it. 19031923 was not read.

Each new batch of seeds has still found a bill outside its doubt: 9 in 117,000 at e888928a, and 2 in 37,000 at b73584ec. All are mended. The next 29,000 had none, but harsh 21012982 and 21024214 were 3.2 and 1.3 s shorter than could be known, within their doubts. They were not read. A fault's date still bounds the end of a silent leg that hangs up in it.

**Tests.** `internal/call/liveness/rules_test.go`, `TestCallerWhoseAnswerIsOvertakenByOurByeIsCleared`, `TestHeirDoesNotBillPastAByeThatWaitedForASlowSave` and `TestSilentEndThatHasVanishedIsNotBilledForAStretchedLease`.
