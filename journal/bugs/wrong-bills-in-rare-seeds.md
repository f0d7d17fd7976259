# About one seed in 5,000 gave a wrong bill

**Fixed** for every seed that is known. The sections follow the order in which they were found.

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

## Bills that were shorter than they need be

Most had one cause: more evidence gave a shorter bill. A late BYE withdrew the presumption that the call already had for the time before the fault. It now does so only if the end's audio was followed up to that fault.

| Seeds | Cause | Change |
|---|---|---|
| Harsh 21012982, 3.2 s short | The end counted as talking, though the reports of its audio had ended at a move 3 s before the fault. | That rule |
| Silent 31100198 and 31001136, 2.5 and 3.1 s short | The end counted as rerouted, though only that fault had made it so. | That rule |
| Loan 15025334, 2.6 s short | The store hung twice, and the last heartbeat was stale when it was taken. | One that took over 1 s is repeated at once. An owner that is lost before that still leaves a stale one, and the bill is then short, within its doubt. |
| Harsh 31001276, a needless doubt | The stop for a hold was taken for a pause, if its report was made in the instant of the hold's last step. | That instant belongs to the hold. |
| The lab's slow disks, seed 3: 6.6 s too long, with a doubt of 3.7 s | The owner died in the save of the answer, so the 200 never left. The heir took the caller's early media for proof that it had. | Early media proves nothing before the takeover. If the 200 did leave and its ACK was lost with the owner, the bill now starts at the takeover, with a doubt back to the answer. In loan seeds 15 and 31000899 that is 1.7 and 2 s later than before. |

Harsh 21024214 was 1.3 s short, and was never read. It no longer fails, at 68b93fd8 or since. Nor do silent 13012953, 18046692 and 19031923, which may only mean that they play differently.

## A callee that rang through a fault

Nothing asked it afterwards whether it still rang, so its leg had a doubt back to its first 180 (queue seeds 27, 154 and 329). It is now sent a copy of its INVITE 1.1 s after the fault, three times at most.
On a connection a 180 may itself have waited, with the 200 behind it, so it clears only a 200 that follows by over 0.5 s. My first version did not ask a phone that had lost its connection, even once it had another, and seed 329 still failed.

## The last five seeds

Each new batch of seeds had found a bill that was shorter than it need be, or outside its doubt: 9 in 117,000 at e888928a, and 2 in 37,000 at b73584ec.
At 410942af, 25,000 usual, 5,000 harsh and 2,500 silent seeds from 31020000 had no bill outside its doubt. These were left.

| Seed | Cause | Change |
|---|---|---|
| Room 890, a needless doubt | A save took 480 ms, and a BYE waited out one for each of the four events before it. The site was then lost. | A step that does nothing but save shares the next step's save, while a message waits. Letting the BYE jump the queue would have lost the keys and reports before it. |
| Queue 272, a needless doubt | A restarted server's only target ignored OPTIONS. The server asked its carriers only once it was in doubt. | It asks them at the first silence. Waiting for more probes would have hidden short cuts. |
| 31041749, a doubt | Both servers were drained at once, so one stopped with its addresses, which nobody served for 0.7 s. That lost a callee's 200. | The judge was wrong: it knew only of addresses that were released. |
| Queue race 744, 1.3 s short | A site was lost 0.45 s after a caller's ACK, which had come just after a save of 0.48 s began. | The judge was wrong: its time for a save ignored the distance between sites. |
| 31034736, a doubt | A move of 0.4 s lost a BYE's first copy, and the network its third. | The judge was wrong: it counted only the network's losses, and only for an end that holds. Answered 61010285 showed it again. |

Fresh seeds from 61010000 then found these.

| Seed | Cause | Change |
|---|---|---|
| 61052318, 1.5 s short **without a doubt** | A holder kept a callee's 200 for a lost owner, and was drained before there was an heir. The third copy passed for the first. | A datagram counts as late if its address changed hands while its call had no owner. That covers a BYE too. |
| 62022758, 1.5 s short **without a doubt** | A move lost a copy of a callee's 200 while the owner was deaf. The new holder counted as having missed nothing. | It does not, if the 200 may be a third copy. |
| Harsh 61010912, 2.7 s short | An anchor's holder came through an outage, and crashed 3 s later. The outage was taken for the moment at which it lost the anchor. | Not if it reported afterwards, and a move followed. |
| 61037342, 1.1 s short | A server was lost while the store held its heartbeat up. | The judge allows for that. Dating the loss by the call's last save could have made bills too long. |
| 61049858, 1.4 s short | An election began between a caller's ACK and its save, and the owner crashed. | The judge had looked only for one that began before the ACK. |
| 61102169, a doubt | A slow write and an election held a BYE's save up for 1.1 s, and the owner crashed. | The judge had allowed for the write alone. |
| Harsh 61040473, 20 s short | An owner was lost with the ACK of a caller that had early media, and an outage followed. | The judge had allowed for that only on UDP. |
| Queue 61010248, 31 s short | An agent answered as the store was lost, and gave up. The call ends with that leg. | The judge had taken the caller to be in the queue still. |

Room seed 20 later showed the first row's cause again. A caller's ACK waited out the saves of a timer and of the transaction that this began, the site was lost, and the bill was 1.4 s short.
Every step runs the timers, so a timer's own step is now left out when a message is next.

## A hold that nobody heard

Harsh 62045843 was 32 s short, **without a doubt**. In an outage of 40 s, a phone whose server was dead asked to hold. It stopped its audio, and hung up when that re-INVITE timed out. Its anchor survived, and the stop was taken for a hang-up.
A stop is now no witness if the end then went unheard for 31.5 s, which is when the last copy of a request leaves. The bill is the same, and its doubt reaches to the first sign that the end had gone.

The price is the same doubt for an end that did hang up then, if no server kept its BYE. That was so in 3 of 3,000 silent seeds (70000907, 70002334 and 70002662) and in none of 7,200 harsh ones. The judge allows just that case.
I did not doubt every stop while the end's own server is dead. An end that holds and stays is asked after a shorter outage, and answers. One that holds and then hangs up by hand in it looks like one that mutes and does so, which is a [known error](../../docs/reference/call-records.md#known-errors).

## The seeds from 70000000

Of 200,000 usual seeds and 40,000 harsh ones, six failed. One had [lost a call](offer-meets-a-stale-claim.md), and three are [left](#what-is-left).

In 70187182 a callee's leg started 1.5 s late, **without a doubt**. Its holder knew that a fault had lost the first copies of its 200. The call took that for a lapse that it knew already, though this had begun after the 200 came.
Only a lapse from before the arrival now explains a holder's trouble.

The sixth was an error of the judge, as was one of 3,000 silent seeds.

| Seed | What happened | Why the judge was wrong |
|---|---|---|
| Silent 70000553, 3 s short | A phone asked to hold in an outage, and later vanished. It was billed until it asked, with a doubt. | It wanted a bill until a later copy of that re-INVITE. A transaction repeats its request even after the end has left, so a copy proves nothing. |
| Harsh 70029858, 33 s short without a doubt | A group's second phone answered as it was cancelled, and hung up while a blackout held our BYE back. | It forbids any bill for such a leg, and allowed for that only if our BYE had ended it. |

## What is left

Each of these bills is within its doubt. They were open at the time, and later sections close them.

- In 70196093 a callee's leg is 1.5 s short, with a doubt of 2.2 s. Both servers were drained, and two copies of its 200 never reached the owner. The judge sees no fault at the first, and so allows no doubt.
- Harsh 70012490 has a needless doubt of 9.7 s on a transfer's target. Its leg was made 9 s before the phone had its INVITE, with a blackout between, and the doubt reaches back to then. An heir may not know when an INVITE first left, so that time cannot simply take its place.
- Seed 10175207 is of that kind too. The owner died between saving an INVITE and sending it, and the network lost the callee's 180. An heir gets the same if the INVITE did leave and the 200 is a third copy. The callee's first audio cannot decide, since many phones send none before our ACK. So I think that its doubt of 3.5 s is right, and have not changed the judge for it.
- Harsh 70013530 is 1.4 s shorter than the judge wants. A planned move took a holding phone's connection, and an outage followed 1.4 s later. The bill ends at the move, and the judge counts until the outage. The judge may be the one that is wrong.
- Answered 61010971 has a needless doubt. Those of 0.28 s at its start and 0.75 s at its end add up to over a second.

**Tests.** `TestEndThatAsksToHoldInALongOutageIsNotTakenToHaveLeftThen`, `TestSeedsThatOnceGaveAShortBill`, `TestSeedsThatOnceGaveANeedlessDoubt`, `internal/call/liveness/rules_test.go`, `TestCallerWhoseAnswerIsOvertakenByOurByeIsCleared`, `TestHeirDoesNotBillPastAByeThatWaitedForASlowSave` and `TestSilentEndThatHasVanishedIsNotBilledForAStretchedLease`.

## Other seeds

At 98bdba91 the four seeds of the open test passed. I did not find out whether a fix or a shift of their random numbers did that. Fresh seeds show that the kind is not gone, so the open test now plays these. Each is within its doubt.

| Seed | Cause | What was tried |
|---|---|---|
| Drain 91000942, a doubt that the judge finds needless | The network loses a muted caller's ACK and the next copy of our 200, so the bill starts 1.15 s late. A later drain adds the doubt. | Ignoring lapses that begin well after the ACK removed the doubt, and left a short bill without one. That is worse, and was undone. |
| Office 95000331, the same | Both servers drain, so the owner stops with its call 50 ms after the caller's ACK, which is not yet saved. The judge sees no fault, since the addresses are unserved for only 0.3 s. | Only traced. The heir cannot know of that ACK, so I think that the doubt is right. |
| Answered 95000557, 1.6 s short | The ACK dies with the owner. The heir stalls for 2 s, and gives the caller a new anchor without hearing from the old one. | Taking a dropped anchor's reports as a sign of the answer changed nothing, and was undone. That anchor probably has to be asked. |

These two are fixed, and `TestHeirBillsFromWhatWasKeptOrSaved` plays them.

| Seed | Cause | Change |
|---|---|---|
| Silent 95000042, 1.2 s short | A lost pulse was saved with the re-INVITE that followed it, and the answer to that only later. This came with [the shorter bill](vanished-end-on-a-connection-billed-to-a-fault.md#the-shorter-bill). | That answer is saved at once. |
| Silent 97000200, 98000643 and 98000718, up to 1.14 s more than could be known | An end vanished between its last pulse and a fault, and was billed until the fault. | Without a BYE it is billed half a pulse less, 0.35 s. A bound at its last answer changed nothing, since an heir lacks that. |

### How the three were fixed

`TestSeedsThatHadImpreciseBills` now plays them, with the judge unchanged.

| Seed | Change |
|---|---|
| Drain 91000942, and the caller of office 95000331 | A caller whose first sign comes 1.25 to 1.75 s after the 200 may have had any of three copies. It is billed from 0.875 s, which is within a second of each. The start used to be up to 1.5 s late, with no doubt unless there was a fault. |
| The callee of office 95000331 | Likewise, a callee that answered within a known 1.6 s is billed from 0.9 s into that, if its bill then needs no doubt. |
| Answered 95000557 | The old anchor had reported the caller's audio, but the owner threw away the reports of anchors that it had removed. That is why the earlier attempt changed nothing. They now reach the call, and can date its answer. |

### The seeds that are open now

About 13,000 further seeds of all kinds had five failures. One was [a bill with no doubt](moved-audio-taken-for-a-hang-up.md), and one a queue's wait that a new fix dated twice. Both are fixed. These three are within their doubts.

| Seed | Cause | What was tried |
|---|---|---|
| Silent 52000372, 1.15 s more than could be known | A pulse's answer is lost 0.48 s before a fault, and the end goes then. | An end no longer counts as pulsed once a pulse is repeated, which mends a longer gap (`TestAPulseThatIsBeingRepeatedVouchesForNothing`). Before that the owner has nothing to save. |
| Loan 47000132, a callee's leg 1.9 s short | Its 200 reaches an heir that can send nothing for 2 s. | Only read. |
| Neighbour 47000106, a needless doubt | A callee on TCP answers 20 ms after a server is lost. | Only read. |

### A pulse's answer that is lost just before a fault

**Fixed.** It failed 2 of 1,500 fresh silent seeds (8120000420 and 8120001446). An heir bills a pulsed end until 0.35 s before the fault, whose date may be 0.5 s late. The owner said that the pulses had failed only at their repeat, 1.2 s after the last answer, so the bill could be 1.35 s past that.

Taking more than 0.35 s off would bill an end that hung up in the fault over a second short. So a pulse is now repeated, and that saved, after three of its end's round trips, and at least 0.15 s. The end has a second in all to answer, as before. 2,500 silent seeds from 8120000000 then passed, and so does 52000372. The cost is a second datagram and two saves for an answer that is that late.

**Test.** `TestAnEndWhoseLastAnswerIsLostJustBeforeAFaultIsNotBilledForLong`, of whose 20 timings 4 failed before.

### Two of 36,000 seeds from 8140000000

Both are traced, as is loan 47000132, and each is now a story in internal/sim/gap_test.go. Neighbour 47000106 had stopped failing, and was never traced.

| Seed | Cause | Change |
|---|---|---|
| 8140029451, 1.3 s short | After an outage the owner asked a callee's anchor for a report. The link to that server had been stuck for over a second, and gave the question up with all else that waited. The holder crashed a second later with what it had heard. In the story the bill was 3.9 s short. | A question to another server is asked three times, 0.3 s apart, until a report comes. |
| The same story with a sound link, 1.4 s short | A holder reported just after a suspension, and was lost later. Once the heir had heard nothing, the suspension was taken for the moment at which the anchor had been lost. The rule against that asked for a holder that had stopped listening, which a suspended one does not. | A report from after the lapse is enough. |
| Loan 47000132, a callee's leg 1.9 s short | The caller's repeated INVITE began the call anew at the heir, before the claim. That duplicate took the callee's kept 200, and was dropped with it. | A duplicate passes on every message that it has taken. |
| 8140015328, a doubt that the judge found needless | A BYE's save waited behind another write, which was 0.5 s late in each direction. The owner then crashed with the BYE and both anchors. An end that had hung up a second later would have left the same evidence, so the doubt is right. | The judge was wrong: it allowed for one slow hop. It now allows for each that began within 0.6 s of the hang-up. |

I first took the last for an election. It was none, but the story for that guess showed that the judge also overlooked an election that was already under way at a hang-up. In its 55 timings the bill is within a second.

### The seeds from 9270000000

Drain 9271002099 was 1.6 s short, **without a doubt**. A carrier muted, and hung up 1.6 s later, which is when the third copy of a BYE from the mute would have come. Its holder had lately doubted its way to the ends, so that was possible. The network lost the second copy, and a link delayed the third.
That is nearly one of the manual's known errors, but there was evidence: the carrier had answered our probing re-INVITE with 100, and then with 487 as it hung up. That now shows that an end which is in touch was there when it was asked. An end that gives 487 in place of 481 after its BYE could be billed too long by it, but only if that BYE's first copies were lost.
