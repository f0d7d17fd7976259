# Changes to tests, judged from outside

A fault test that fails is easiest to mend by weakening it. So each change to an existing test, judge, scenario or benchmark's accounting
was read by [the audit](audit.md), a model that had not made the change.

## Changed with format 2

Another model, which had made none of these changes, read their differences and gave the verdicts.

| It was | Now | Verdict |
|---|---|---|
| `TestLabSharesAgainstARunningCluster` | It wanted `void` for a run without one share's log. Since `fail` outranks `void`, a starved run gives `fail` there. It now wants the missing log named, and `void` whenever the whole run passed. | As strict |
| `TestDeletingLeavesNothingBehind`, `TestANumberMovesBetweenTenants` | The behaviour changed on purpose: a deleted tenant leaves its date, and a move must be asked for. All else is still compared. | As strict |
| Two tests wanted an encrypted end to hear one SSRC through a takeover | They want a new one from each holder, and every packet still decrypted. The test of keystreams now lets a peer repeat any number across a takeover. | Stricter on keystreams |
| The latch's tests let one packet from the SDP's port, or after a hold, take a phone's latch | It takes five in sequence, and the SDP's port wins only in the first second. | Stricter |
| `TestHolderThatCannotBeReachedDoesNotCostTheCall` required a hold to be confirmed within 5 s although the audio still passed | It requires that the hold is not confirmed until the holder has cut the audio, that it then is, and that the call lives. | Stricter. The old test required the leak. |
| `TestListOfAnOfferedCallReopensNothing` waited for the record, which came with the save of the call's end | It waits for that save. The record now waits for the frozen holder. | As strict |
| Simulated bills were excused 1.5 s for a lost ACK, and any excess up to a second fault | Neither is excused. | Stricter |
| `TestPhoneThatLosesItsAnchorWaitsOutNoRetryAfter` had the phone refuse one re-INVITE | It refuses two, since a first 500 that may have overtaken an ACK is now tried again at once. A simulated cascade had passed only when the two datagrams kept their order. | As strict |
| `TestRecordsOutliveACrashOfTheForcedMember` closed the forced member's client | It runs that member without its archive. The ledger needs the client, and has its fork before any record. | As strict |
| `TestStoredOnceBeforeThe200` had the store answer that it was busy | The ledger answers late. A session is busy only when 65,536 requests wait. | **Weaker**: nothing tested the retry. A test with a full session now does. |
| A list of many reads from a distant store was tested on bindings by address | On calls. A page of bindings is now one read. | As strict |
| The lease's tests ran at the default, and wanted a suspicion no sooner than a third of a lease | They run at 160 ms as before, the first also at 10 and 30, and want it no sooner than half a lease less one renewal. A stretched lease may take ten minutes to return, not five seconds. | **Weaker**: only the first ran at the shipped 30 ms. Seven more now run at both lengths. The ten minutes are the new rule. |
| Two tests of the gate covered its background refresh, and one of the warden its excuses for a slow server | That code is gone. Tests of the extender, of a hung audio thread and of the server's excuses take their place. | As strict |
| The tests on real clusters used the default lease | They name the same 160 ms. | **Weaker**, and right: a busy machine would fail them by chance. The scenarios run at 30 ms. |
| The test of an end that leaves a lost fixed address answered whichever of two flows rang first | It answers the one that its story needs. | As strict |
| A server with 64 ends could send 20 probes in its first second | 50, since it now notices a cut in a third of a second. | **Weaker**, and right: it is the price of the new rule. |
| `TestAnIdlePhoneBehindNATReconnectsAfterAMachineLoss` and the measurement `TestReconnectTimes` waited for a phone to reconnect after a loss | `TestConnectionsOutliveTheirServer` requires that baresip and linphone ring and hang up without reconnecting. `TestWithoutMarksConnectionsAreReset` covers the reset. | Stricter |
| `FuzzStream` compared a framed message and its rest with the input | The framer now returns a size. It must lie within the input and the limit, and be the same for the message alone. | As strict |
| An heir had to draw its address during its own write, and to leave the fence to others | That write is off the audio's path. It must hold the address before the store shows it, and not before the holder is quiet. A fence must name no suspected heir. | As strict |
| The simulation's judge wanted each answered caller's own record to be answered | A pickup's own record has no legs, so its leg must be in exactly one other record, where its bill is checked as any other's. | As strict |
| The digest test called `auth.Answer`; the CSV test took `from_name` for the last column | The same example runs through `auth.Challenges` beside two more. The column is named by its place. | As strict |
| The simulation blamed the cluster for a callee that timed out when a slow save ran into an outage of 30 s, or when the 200 to a caller with a late offer was lost just before one | Both are excused, since nothing may be acknowledged before it is saved. A story requires that both ends are then cleared and nothing is billed. A caller's start is excused less: only until a surviving anchor first heard it. | **Slightly weaker**, and right for the time-outs. Stricter for the start. |
| A simulated consultation call was held to the arrival of our BYE, and no allowance was made for an address that had just moved or for an end that had just muted | It ends with its transfer, as the transferor's other leg always did. The two allowances follow from the billing rule, and are listed in docs/internals/proofs.md. | **Weaker**. See the allowances below. |
| `TestRenumbersPayloadTypes` | Removed with `Spec.Renumber`, which nothing set. | Right |
| `TestMarksSkipNoHolder` and `TestMarksOfAnEarlierHolderAreNotUsed` wanted marks refused after any holder in between | The rule has changed: a holder gets nothing confirmed until the store has its own entry. The new tests want that, that the earlier marks are used if it died before, and that they are never used after it has had one mark confirmed. | As strict: marks are still refused after a holder that has sent. |
| The simulation's seeds drew the default lease, among others | They draw 160 ms in its place. | **Weaker**: no seed ran at the shipped 30 ms. `TestSeedsAtTheDefaultLease` now does, and 2,000 seeds passed. |
| `TestTakeoverOverSockets` had three grantors, and wanted no verdict of quiet before the victim's deadline | The warden's tests have real processes and one grantor, and want the gate shut by then. | **Slightly weaker**: a majority is tested only on the virtual clock and in whole clusters. |
| Two tests of congestion at the store | That rule is gone. `server/admission` tests the queue that took its place, and `server/edge` the 503. | As strict |
| The tests of claims, of a loss in a large cluster and of a dead server's warden | They have moved to `server/owner`, `server/takeover` and `cluster/warden`. | As strict |
| The mutant whose root takes a fenced writer was caught at every step of one story | The seeds catch it, since calls no longer write to the root. | As strict |
| The simulation wanted no key of a limit left over | It wants no call left. The counts are an index of the calls. | **Slightly weaker**: a count that leaks is left to the ledger's own tests. |
| Lab: a false takeover was only listed, a ringing call could be dropped in any fault, and a fault excused every later reconnection | A false takeover fails the run. The fault must have touched the call, and excuses a phone only until it has registered again. | Stricter |
| Lab: `void` outranked `fail` | The other way round. Without a share's log, a record of an unknown call is not counted. | Stricter. Such a run cannot pass. |
| Lab and audit: a lease could stretch to four times its setting | Or to 640 ms, if that is more. The lab still holds a server to the lease that it was granted. | As strict at the default. **Weaker** in the audit for a shorter setting. |
| Scenarios | Their phones have up to seven more quirks, and no limit has changed. `connections` freezes a server first, since after two losses that took the majority. | Stricter |
| The audit's own short run failed on any finding | It leaves out eight rules that one slow write can break, among them a bill's length. Stale audio, two senders at one address and two more are left out only if the recorder stood still for 0.1 s. | **Weaker**. It [applies every rule again](steady-ci.md). |
| Audit: [four more checks that were wrong](audit-format-2.md#checks-that-were-wrong) | An address on its way home in a drain; a packet under a refused offer's key; a cut of a server without an address; loss in the recorder's own stalls | Each is slightly narrower. A [second reader](second-reading-checks.md) has narrowed two of them. |
| Audit: a carrier that moves its audio may get a packet at both ports | Only from one source, and until its re-INVITE has been accepted. | **Slightly weaker**, and right |
| Waits of 10 and 20 s in the relay's and the transport's tests | 30 and 40 s | As strict. They bound no latency. |

### The allowances for bills

[A later entry](bugs/sim-excuses.md) lists those that are left, each with its proof.

Each was held against [the rule](../docs/reference/call-records.md#the-billed-length). Five were also taken out, alone and together, to see whether any seed needs them.

| A bill may | Follows from the rule? |
|---|---|
| leave out what no surviving anchor heard in a fault, start at the caller's first surviving packet, or end at a mute | Yes: that time is in doubt. |
| be 0.5 s off for a lost BYE | Shorter, yes. Longer, no: time in doubt is then billed. The manual lists it as an error. |
| start, for a callee, as late as our ACK | Yes, but the manual said that a callee's leg starts with its 200. Without any allowance for callees, about one seed in 75 is short, by up to 3.5 s in those read. The manual now lists that error. |
| start, for a callee, as late as the end of any fault | **No**: by our ACK we had its sign. None of 10,000 seeds needed it, and it is **gone**. |
| be short for 4.5 s after an address has moved | Yes, since a BYE may be a late copy. But it applies to planned moves too, where the manual promises 1 s. None of the usual 2,600 seeds needs it. It stays, as the server does doubt such a BYE. |
| end when a fault began, for an end that we cleared during it | Only loosely: it ignores what that end's anchor heard. Seed 5324 needs it. It was not listed, and now is. |
| last while a transferee waits for the transferor to be rung back | Yes. It was not listed, and now is. |

The manual's known errors include two more bills that are too long: an end that goes just before its owner is lost, and a BYE that is lost twice. They contradict "time in doubt is not billed". The judge excuses
neither, so it is stricter than the manual, and a new seed may fail on one.

## In force

| Change | Verdict |
|---|---|
| Random faults: the next fault comes 8 s after one whose phones are probed, where it was 6 to 8 s | As strict. No limit changed, and a probe that still rings at the next crash may be dropped under P1. |
| Fixed addresses: `settle_s` from 15 and 6 to 35 | Right. An INVITE to a dead address takes 32 s to fail. A stuck call now has that long to clear too, which is the documented time. |
| `TestAMirrorReportsTheDifferenceAfterAGap`: the reader has a folder of its own | Stricter. Its assertion is the same. It waits for the reader's file of members, which the writer's client could write before. |
| Simulation: CSeq is not judged for a request to a dialog that is over, nor for a second BYE | **Slightly weaker**, and right: it gets 481 whatever its number. Every other request must now be in order, where only epochs had to be. |
| Lab: an address handed over before the fence is local | **Weaker** for missing re-INVITEs, and right: a planned move needs none. Such a phone now fails the run if it does get one. An end that was local at the fault, but whose address left before the fence, is now held to neither rule. |
| Lab: audio between servers is known by its destination port | As strict. The link sends only to other nodes' link ports, and all of those count. The old test, by source port, would have seen none of it once the link sent from other ports. |
| Lab: a late 503 is excused while every live server owns `max_calls` | As strict, but that it counts each call owned at any time near the attempt, so a server just under its limit can pass for full. |
| Lab: a 503 to a caller who gave up before any ring is a refusal | **Slightly weaker**, and right: it needs no record now, but the limit on wrong refusals applies. |
| Lab: a boot is timed from power-on | Stricter. |
| Simulation: the limit of a run is 8 minutes, not 5 | **Slightly weaker**, and right for outages of 40 s, which came with it. |
| Tests against Kamailio: rtpengine has one thread, and its faults come a second later, when the warm-up's last calls are up | An open gap of up to 800 ms, a longer patience and a replay of a run whose endpoints were late came with them, for a busy machine. Those were **weaker**, and have been taken out again. |
| Store: a waiting member's reason may change for a moment; two pollers, not eight | A member must now not vote at any moment of the second, and a poll must never read the database, which are stricter. |
| Store: `TestALearnersStaleLeaderDoesNotHoldUpARestart` wipes a learner that was promoted between two looks, and starts it again | As strict. Only the set-up is repeated, before the fault. |
| Simulation: a call whose ACK was lost, or not saved before a fault, may be billed from the next ACK | A **new excuse**, for A50 |
| Simulation: a bill may be 0.5 s long for a lost BYE, or last until a second fault that comes within 2 s; an outage excuses too little for 4.5 s after it | **New excuses**, added as seeds failed. The first two are [documented](../docs/reference/call-records.md#known-errors), and all are narrower than those that they follow. |
| Simulation: an end has 9 s to be cleared where packets are lost, and a BYE that died unsaved with its server counts as not heard | **Weaker** than the 5 s that had just come in, and right: our own BYE backs off to 4 s. |
| Simulation: a leg that leaves in trouble after its call's end may be billed to that end; a message counts as struck by a fault for one round trip more | **Slightly weaker**, each after a seed had failed. The second is right, since the message has to arrive first. |
| Calls: the tests' world gives no anchor on an address that is leaving | Stricter, and as a server does |
| Gate: a slow refresh must be reported as at least as long as the test's pause, not as the gate's shut time | **Slightly weaker**. The gate now reports when it shut, so the test's own clock ends that time. |
| Lab: no call is placed once a share has begun to hang up | As strict. No limit changed, and nobody would have ended those calls. |
| Simulation: seed 60574 is kept without callees that repeat their 183 | Stricter: the cluster must clear the callee unaided |
| Calls: in two tests of billing, the phone that has hung up also answers no probe | As strict. The assertions are the same. A phone that answered the new, earlier probe would end the call before the fault. |
| Relay: the stream of the test through a wrap starts one step lower | As strict. The stream that is sent still wraps at the same takeover. |
| Lab: a hold is listened to a second at a time; parties answer 420 to an extension that they lack | As strict |
| Lab: on separate machines a victim's link can be watched | Stricter. A watch that saw nothing, or missed part of the fault, counts as not run. |
| Lab: a fault explains a gap in every call that transfers have joined to its victim's | **Slightly weaker** for `bystander_gap_ms`, and right: they are one call. |
| Lab: no watch on the link of a machine that is off; the history is read from the majority's side | As strict. That link is down, and no rule changed. |
| Lab: a REFER whose connection broke is followed for 2 s more | As strict. Unless its target rang or the cluster reported, it fails as before. |

## Judged weaker, and since mended

| It was | Now |
|---|---|
| `last-server` had no limit on `wrong_refusals` | It is 0, and only a full cluster's 503 is excused |
| `rolling-restart` gave a drain 30 s | 18 s again, since connections move |
| `growth` had a warm-up of 130 s, and `separate-machines` no phones that send everything to their proxy | 70 s, and 30% of the phones, again. Figures from the easier runs still say nothing of these. |
| The simulation ignored every dialog error after a CANCEL | Only an ACK without an answer, with fixed addresses |
| A transfer's target could ring any number of times | Again only after a lost fixed address or an outage of 32 s |
| No story had SRTP with a late offer | One has |
| The lab counted bindings by the server's own name for a device | By extension, with one more for each loss of power |
| A simulated story's patience started again after each outage, and an end could take the whole run to be cleared | Only the outage's own time is added. An end must be cleared within 5 s of the BYE's arrival, once it has a connection. |
| Simulated bills had excuses added seed by seed: 5 s too little with loss or TCP, 15 s too much when a BYE died with its connection | No single fault excuses too much. Too little is excused only while no witness was left. |
| A simulated end that timed out in an outage excused its whole story | Only its own call, and only if no copy of its message could have been answered |
| A call with a late offer could be silent until its TCP phone reconnected, an exception to P1 | No exception |
| The store's tests tried a removal and a read until they worked | Once |
| `TestTheStoreShrinksAgain` wrote while it waited | It is idle again |
| The test of compaction allowed 1,900 and 1,400 MiB, and did not check how much history is kept | 1,300 and 800 again, with that check. A large store may again compact 60 times an hour, not 45. |
| `random-faults` had `slow_reconnect: 0.8` | **Weakened after a failure, and undone.** The quirk was removed, as the scenario was at 5ba84b4, and is back. It loses several servers at once, which resets the connections whose holder and backup both go, and P5 covers one crash. With the quirk, seeds 108538 and 20920 fail on unreachable phones and missing re-INVITEs ([the runs](merged-lab-runs.md#what-is-left)). |
| The doctor's test forced a failing round trip with a negative lease | It gives a round trip of 400 ms, and one of 80 ms must pass. |
| No address could be drawn before its holder was quiet | None may be drawn while its holder has a lease, nor held before it is quiet. |
| The test of stale addresses left one by a mover that still ran, and would now put it back | It adds the address itself, with no lifetime. |

## The lab's bill for a transfer that its phone gave up

The lab's phone waits 15 s for a transfer. In a cut-down `outage-at-peak`, seed 6102, two REFERs waited out the outage of 14 s, and were taken up just before their phones gave up.
The judge ended each call when that phone hung up, and called bills of 62.3 and 28.4 s too long. The carriers' own dialogs had lasted 62.3 and 28.4 s.
So the bill of such a call may now run until its last answered end left. That needs a NOTIFY for the transfer, and two new doctored runs show that a longer bill, or one without the NOTIFY, still fails.

That made the judge weaker, and it was taken out again. [The system was wrong](bugs/bill-includes-failed-ring-back.md). The test that required the longer bill to pass is now a doctored run that must fail.

## The simulation dropped what a server had read before it released the address

In seed 31002693 a draining server's loop stalled for 2 s with three copies of a BYE in its queue. On waking it released the address, and the simulation then dropped all three, so the call was billed 1.45 s too long.
A real node does not: `dispatch` in `internal/node/messages.go` gives the loop whatever has been read, and nothing on its way asks who holds the address. The simulation now does the same. No judge changed.

## The lab's phone accepted a NOTIFY for a REFER that it had given up

It now answers 481 once its REFER has had neither a response nor a NOTIFY for 32 s. Without that, nothing that reaches the cluster tells such a phone from one that had its 202. No judge changed. [The options and their numbers](late-transfers.md) are recorded.

## From 64b17d3f to f6188610

A model that wrote none of these changes read them. Apart from the seeds named below, it ran none of the tests.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| ff2128ca bounds the lab's lateness together with the worst gap | Yes. It voided runs that proved a shorter gap than others that it passed. | It proves the same bound on a drain's gap, 1.5 times the limit. It does pass runs that were void, and was made after two such runs. A bystander's gap can now hide behind 200 ms of lateness, not 100. |
| 86625aec allows a save between sites eight round trips, and sees a drained server's addresses | Yes. It ignored the distance. | Accepted. Eight is the worst case of two saves, and nothing changes in one site. |
| a8b3a7df sees a 183 on a connection, a fault just after an ACK, and copies of a BYE that a move lost | Yes. The cluster cannot tell these from cases that were already excused. | As strict |
| a8b3a7df lets a call end with an agent who answered in a fault and gave up | Yes, for seed 61010248, whose caller left in the same outage | It was weaker, since it also covered a caller who stayed for minutes after the fault. That caller must now have left by the end of the recovery. |
| a8b3a7df allows for a heartbeat that the store held up | Yes | It was weaker, since the heartbeat of any lost server counted. Now the fault that stopped that server must have struck the end or its call. |
| b7123df3 allows for an election that holds up a BYE's save | Yes | As strict. A fault must still strike the end before that save. |
| 57359aee and 4147418e judge inherited pauses, a recording's holes and a mix's gaps | Too lenient | Stricter |
| bbd14162 gives the interop tests a lease of 1 s, not 160 ms, and keeps their files in memory, as fc65427c does for the commands' tests | Yes, on a host that stalls: they count takeovers. | Accepted as a change of timing. Phones must outlast a longer silence, and a freeze of 2 s still outlasts the lease. Of these tests, only the browsers' keep the default lease. |
| bbd14162 no longer looks for unlisted holes in a recording | Partly: a phone that stalls leaves a hole too. | Weaker, and mended by 4147418e |
| 7c88dd8f gives every JsSIP phone a handler for crossing re-INVITEs | No. It showed what a page without the handler does. | **Weaker.** The fault is JsSIP's and the reference describes it, but no test shows it, and it is not a known issue. |
| 80af1107 lets the audit end a transferred call at its REFER after a fault | Yes. A fault can hold back both the NOTIFY and the BYE. | **Weaker.** It also excuses a short bill when the REFER itself waited. The bound should be the target's answer. |
| 80af1107 allows bills between sites 1 s, not 0.2 s, away from faults | There was none for sites. | It keeps the promise. 0.2 s and eight round trips would catch more. |
| 42bdc4da has the page's tests open their tabs | The page changed. | As strict. Both tabs are searched for green. |
| a4965d50 lets scripts share cores, and 7d3cc524 reorders CI | No | No assertion changed. The scripts share none by default. |
| bd636ce1, just after these, gives the planted panics a lease of 1 s, and waits of 30 s in place of 2 to 10 | Yes, on a host that stalls | The same outcomes are required. It no longer bounds how soon they come. |
| The list of known issues moved, and the readers of sheets take bytes | No | As strict |

Seed 31034736 left the open tests without joining the fixed ones, since it now plays differently. Seed 61010285 shows the same case.

The same reading found a crash in 27b22bc8. Between sites, a call placed through the API went by the nearest member's copy of its phone. If that was stale, the call began again from an INVITE that it never had.
Such calls now wait for the leader's look-up. Keeping their first event would have saved a round trip, but they are rare. `TestACallIsPlacedThoughTheNearestMemberIsBehind` failed before the fix.

## From f6188610 to d091e821, and two later changes to the judge of bills

A model that wrote none of these changes read them, and some earlier ones that the last section leaves out. It ran only the tests of `audit/check`.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| 592bc898 narrows the excuses for an agent who answered in vain and for a heartbeat that was held up | Too lenient | Stricter. These are the two repairs that the last section describes. |
| e5ee72ad allows a doubt for an end that left in trouble which lasted 31.5 s more, if no server kept its BYE | Yes. The cluster sees the same from an end that asks to hold and times out, whose bill had been short with no doubt. | **Slightly weaker**, and right. |
| A later copy of an INVITE no longer proves that a vanished end was still there | Yes. A transaction repeats its request after the end has left. | **Slightly weaker**, and right. Only the shortest bill allowed changes. |
| A cancelled callee that was never bridged need not be billed, whichever side sent the BYE | Yes. One rule forbade any bill for that leg, and another required one. | As strict |
| 77e59eef holds bills between sites to 0.2 s and eight round trips, and ends a call at its REFER only if the fault came later | Too lenient | Stricter. Near the move of any address, not only the call's own, 1 s is still allowed. |
| 776720bd lets a former holder send a burst of under 5 ms in the 1.1 s after its cut from the phones | Partly. The server wrote that SIP while it held the address, but it does reach the wire late. | It was **weaker**, since it also excused audio, which [the gate must drop](bugs/audio-waits-for-arp.md). The burst must now have SIP, and a doctored history of audio alone fails. Audio in the same burst as SIP still passes. |
| 95bb0bca dates the freeze of several nodes from the last signal | Yes. The last node was rightly sending until then. | As strict. Nothing changes for one victim. |
| 80af1107 gives a browser's first audio 5 s, also in a drain | There was no rule for browsers. | Accepted for a gap that begins before the handshake ends. The limit is loose where there is no fault. |
| 5750d9b2 gives one script fixed addresses, and another G.729 in place of PCMA | Yes. Neither reached its trigger any more. | The assertions are the same. Neither new form was run against a build that has its bug. |
| 61f4f50c has the call benchmark count inexact lengths apart from wrong records | No | As strict. Either kind is still an error. |
| fc65427c and 93d30e79 claim loopback networks that were chosen at random, and the first keeps files in memory | Yes. Two tests could choose one network. | No assertion changed. The commands' tests no longer meet a slow disk. |
| d2c35da1 has the meter's tests probe through a round of one link | The interface changed. | As strict |
| 93777232, 435237f0, 02965db2, 495a71ac and de8ffd5b expect new columns or add cases, and eb724aba adds a seed | No | As strict or stricter |

The same reading covered the product's changes in that range, and found no way to two owners, a panic or an unbounded queue. It left one lead, which was not run.
`withoutCutSubnets` blames nobody when all links between two subnets are bad, even where no member then carries the calls: below level 2, without names for the sites, when every member runs a server,
or when the links are lossy and not silent. So a subnet's only server is no longer replaced for its own bad link. Replacing it would strand its addresses, so neither choice is free.

## After ca0c8924

A model that had made none of these changes read their differences. It reran only the test that it tightened.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `TestRecordSaysHowTheCallWentAndEnded` has the carrier refuse a second, wider offer. | The behaviour changed on purpose. | It ignored the new third leg. **Tightened**: it wants exactly three legs, all with 488. |
| `TestFaxBehindNATKeepsItsSourceThroughSilence` no longer refuses a first T.38 packet from the audio's port. | Yes, it required the bug. | As strict. Audio from that port is dropped, and a latched fax yields neither to it nor to a neighbour. |
| The simulation allows a bill for a cancelled callee that answered before the CANCEL. | Yes. The carrier bills that leg. | As strict otherwise. The time is that of the first CANCEL, and the leg's length is still judged. |
| `TestAnEmptiedMemberVotesAtOnceAndSaysWhatItLacks`, and `TestAFullOrHungMajorityRefusesNewMessagesAndLosesNone` | The rule was reversed on purpose. | As strict. The vote is shown by a write that needs it, and the member must not count as a copy. |
| Four of the members' tests keep a learner by `KeepLearner`. | Their means no longer keeps one. | As strict; the assertions are the same. |
| The simulated recorders store an end mark. | They no longer did what real ones do. | As strict, but these stories no longer cover a message whose mark is lost. |
| `operator-call-during-restore-breaks-queue-counts` has another precondition. | Yes, once counts load first. | As strict. The call still falls into the restore. |
| `TestABackupHasNoMailboxThatIsNewerThanItsProvisioning` provisions its phone. | Its backup was incomplete. | As strict |
| `editsBesideSomebodyElse` confirms once more. | The behaviour changed on purpose. | Stricter. Nothing may be saved before that. |
| Real phones keep their files in memory, and `leaveMessages` waits for the address to go home. | Yes for the files, since a phone that waits for a disk types late. | The assertions are the same. These keys no longer meet a move home by chance. |
| The lab's judge of recordings reads marks, and excuses a browser's unsent packets and a retrieval. | Yes, it wanted stamps that were never sent. | As strict for holes. The excuse ends at the browser's first packet. Marks are put down to the channel's last speaker, so they cannot show a wrong speaker. |
| The fake ledger in `player_test.go` takes no hold when a condition fails. | Yes, the real one takes none. | As strict |
| `TestEachStrategyChoosesAmongTheFreeAgents` has its second caller join later. | Yes, all joined at time 0. | As strict, and a new test has the other order. |
| `fence-bgp-call-never-claimed` waits 75 s for the record in place of 30. | Yes. The manual gives a phone without a connection 32 s. | Looser in time, and right. The address must still be home in 30 s, and the bill is now judged. |
| The lab allows packets under a majority's loan. | Yes, P3 allows them. | Right, and packets after a loan count. It believes the members' logs, and looks at a burst's last packet, as it does for holders. |
| `TestEmergencyCallIsNotRefusedForItsBody` expects a wider offer with the location. | Yes, it required the bug. | As strict. Each INVITE is counted and read. |
| A silent end on a connection that vanishes is billed to its last sign. | Yes, it required the wrong bill. | Stricter, at 200 ms. |
| `TestSilentEndThatNeverConnectsAgainIsNotBilledUntilALaterFault` has a phone that ignores OPTIONS. | It no longer reached its fault. | As strict. The row above has the phone that answers. |
| `centre-full-server-callback-blocks-queue` fills the server during a wrap-up. | Yes, it assumed who owns the queue's calls. | As strict; the verdict is the same. |
| `TestARestoreKeepsANamesakesRecordsApart` restores into a cluster that lacks the tenant. | No. | **Weaker**: it dropped the target that has the tenant, in which a tester then found a leak. Such a restore is now refused, which `TestATenantThatWasMadeByHandGetsNothingOfANamesakeFromABackup` covers. |
| `centre-namesake-hears-former-tenant` goes on if its transfer is refused. | Yes, it never reached its verdict. | As strict. The control still needs the transfer. |
| `TestDownloadsThatWaitForS3HoldUpNoMessage` uses one member that never answers a fetch. | It depended on real time. | Narrower: it covers the client's connections, and no real keeper. |
| `TestCopiesAreRepairedAndNoMemberGoesBeforeThat` renames the folder away. | Yes, its removal raced with writes. | As strict |
| `TestALoopThroughAnAnnouncementLeavesTheLinesFree` wants 16 calls in place of 8. | No. The limit was [doubled on purpose](bugs/centre-second-hidden-caller-taken-for-loop.md). | Still exact, but the guard is **looser**: a loop can take a third of the lines. |

A further model, which had written none of them, read that reader's own changes.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `TestAReadWaitsForNoFollowersDisk` plays again after an election. | Yes, votes wait for disks. | Nearly as strict. Slow followers could cause elections in nine rounds of ten unnoticed. |
| The judges' rules for drains, cuts, ARP and handshakes, and the runner of open bugs | They were too lenient. | Stricter |
| The planted panics have their old waits. | They were loose. | Stricter. An exit within 2 s could fail on a host that stalls. |
| `scripts/races` fails for a deadlock or a panic. | It was too lenient. | Stricter. A panic beneath a test's own frame still passes. |

`TestLabSharesAgainstARunningCluster` failed 8 runs of 54 for a missing re-INVITE. In each, the heir had answered a ringing call, and the observer saw the fence 7 to 283 ms after that 200, so the judge took the answer for the old owner's.
A model that had not written the change agreed that the rule was wrong. It refused a first mend, which allowed 250 ms after any fault, as both too short and too loose. As it proposed, the judge now compares with the time of the fault if that ended the process, and a test has both outcomes.

## From 98bdba91 to 82634925

The changes were read, not run. Those that only add cases are left out.

| Change | Why it was made | Verdict |
|---|---|---|
| Simulation: `passesForUnseen` | A silent end whose BYE a fault took looks like one that vanished. | **A new excuse.** Such a bill may now be up to 32 s shorter than was demanded, though within its doubt. It replaces a wider excuse for long bills, and the manual states the cost, but it breaks the rule. |
| Simulation: `hears` | A new story passes calls between tenants. | No existing plan is eased. But the new plans turn the check for audio that reaches another tenant **off altogether**, not just for the intended pair. |
| Simulation: the rest of `knownLeaving`, and `disturbedIn` | Their allowances were too wide. | Stricter. |
| Simulation: four other seeds in the open test | The old four pass. | Sound, but no test plays the old four now, and nobody knows why they pass. Add them to an ordinary test. |
| Lab: `inherited` | Audio relayed after a hand-over was counted as sent after a loan. | A right correction, since P3 allows that second. **Wider than needed:** it does not ask whether the hand-over was planned. A later check still covers takeovers. |
| Lab: a gap ends before the far end's pause | A stall's loss was charged to a later drain. | Sound. The silence that is counted is the same. |
| Lab: a supervisor's browser gets time for its handshake | The handshake counted as a gap. | Sound. Other browsers already had that documented time. |
| Audit: scripts after a party has timed out | They dated a call's end from a hang-up that sent nothing. | Sound. No rule changed, and the caller must still be cleared or ring on. The bug's note has an untraced whisper that a carrier heard. |
| `scripts/races` ignores waits in etcd's transactions | A failed root's database is locked on purpose. | **Eased more than needed.** It would also hide a real deadlock there in a healthy member. |
| `scripts/slow` | Two bugs were fixed. | Stricter: two allowed breaches are gone. |
| `test/open/bugs.txt` | Bugs were fixed and found. | Follows the journal. The drain between cut sites passed twice and failed three times on crowded cores, so it needs a quiet run. |
| Menus with real phones: two outcomes after a drain | A drain may now leave an entry whole. | **Weaker.** The old demand was wrong, but the test passes if every drain asks again, and no longer looks at whether keys went by INFO, which loses none. Wrong digits still fail. |
| Real phones: paced keys, a late account, the wait for the beep | Habits of the phones, and a late greeting. | No assertion changed. The wait for the beep may now be twice as long, and linphone's keys come more slowly. Neither is a promised time. |
| A menu's forward into an open room | The caller hears another prompt. | As strict, with more cases. |
| A stranded call's record is tested at level 3 | No estimate is made below that. | Sound. A second test covers level 2. |
| `TestDial` for two numbers that point at each other | The hunt finds the loop now. | As strict, with the new test for the refusal. |
| A re-INVITE without SDP to a browser, and the crossed hold | The fix for JsSIP sends one. | Sound and narrow. The browser's test is stricter. |
| Tape with a hung store, and a refused recording | A slow store now loses nothing. | Stricter on loss. The old demands are kept for a full memory and a full disk. |
| `sound-soak` | Full disks refuse a recording's start. | Narrower on the whole, and the script is new. Its new excuse runs up to 15 s past the fault. |
| Import fixtures without their restricted cell | Such a row now refuses the file. | As strict, with the new test. |
| The script on import mistakes marks a row | A row of bare words looks like a header. | Eased from the finder's version: that sheet is still refused, with advice. |
| The script on premium numbers drops +44 844 | 084 is left open on purpose. | Eased from the finder's version, and in the manual. The unit test for 0843 came with the same fix, so it is no precedent. |
| The script on roll-backs starts from ca0c8924 | It no longer reached its check. | Sound, though it no longer tries the build that first failed. |
| S34 in the scripts' list of promises | Ringing calls now outlast a long outage. | Follows the product. |
| Fake ledger's turns, stricter mail relay, kits, new signatures | They follow the code. | Nothing is eased. |

After this reading, `scripts/races` was narrowed to two locks, and `TestSeedsThatHadImpreciseBills` took the four old seeds.

## After a8319ee8

A model that had written none of these changes read them. Those that only add cases or follow a new signature are left out. The first five are older, and had had no reader.

| Change | Why it was made | Verdict |
|---|---|---|
| Seeds 95000042 and 97000200 leave the open test (7981a6bc, a7772f6f). | Their bills were fixed. | Stricter. An ordinary test plays both, and no judge changed. |
| `scripts/races` ignores waits at two of etcd's locks, not in all its transactions. | The last reading asked for it. | Stricter than before, but still **weaker** than with no exception: a healthy member's deadlock would wait at the same locks. Only the time limit in `scripts/slow`, or the same tests without the detector, would show it. |
| `fence-bgp-call-never-claimed` waits 75 s for the record, not 30. | A record waits 32 s for a phone without a connection. | **Weaker** on a time that is not promised, and stricter on the bill. The address must still be home after 30 s. |
| The same script took any record for the call's. | It was lost in the rewriting. | **Slightly weaker**. It looks for the Call-ID again. |
| `operator-call-during-restore-breaks-queue-counts` knows an unfinished restore by its missing records, not by a count of 0. | The restore was rewritten. | As strict. The caller still comes while records are loaded, and the verdict is the same. |
| Simulation: `passesForUnseen` is gone, and three open seeds are in an ordinary test. | Silent ends get pulses. | Stricter. Three other seeds are now open. |
| `TestServersCanTellWhenASilentEndWentWithoutABye` replaces its opposite. | The old claim is false with pulses. | Stricter. Both bills must be right to 1 s. |
| Six tests of bills have ends that ignore or refuse pulses, and the end in `history-vanished-end-billed-to-outage` ignores INFO. | They are about ends without pulses. | As strict for such ends, with the same limits. New tests have ends that answer. |
| `hangUpUnheard` drops only the end's BYE. | The server may now clear the other end meanwhile. | As strict. The BYE under test is lost for as long. |
| An ACK after 1.5 s starts a bill at 0.875 s, not 1.25 s. | The old start could be over 1 s off with no doubt. | As exact. A case at 3.5 s keeps the old rule. |
| `TestOneCutBetweenSitesCountsOnce` wants 3 minutes, not 4. | The longest probation was lowered. | As exact. The test beside it still checks the fourfold growth. |
| `TestEveryPortIsAllocatedOnceAndAFreedOneIsFound` wants 0% for the last eight anchors. | They are kept for emergency calls. | As exact. |
| The test of hidden numbers searches the tenant's view and the export, not the stored record. | Operators are given `hidden_from`. | As strict for every other field, since the export drops only that one. |
| The registrar's tests pass over any OPTIONS before they count responses. | It now asks who answers on a shared port. | **Weaker**: it could have asked at every REGISTER unnoticed. Only the two tests that share a port now do so. |
| The real phones' recording has the callee's tone beside the announcement. | The pure tone required that speech be dropped. | Stricter. It wants both, with the same 80%. |
| The open tests of a second hung server, a starved minority and a cut-off server are ordinary ones. | They were fixed. | **Narrower** than the bugs were: they need level 3, room on the other servers, and ends that answer pings. Ends that ignore pings keep an open test. Each also checks more than it did. |
| The open tests of an early announcement and of a slow reader are ordinary ones. | They were fixed. | As strict, and stricter. The first now looks at the simulated network, and the second checks order and the limit. |
| `store-forced-learner-crashes` repeats its set-up, and takes the hint from one log. | It no longer reached its check. | As strict on the force, whose member was a learner in both logs. The second log's hint is no longer checked. |
| The scripts and the upgrade's tests fail for a panic that a node survives. | They missed those. | Stricter. |
| `scripts/slow` gives each script 40 minutes, not 10. | One script needs over 30. | No verdict is eased. A script that hangs is noticed later. |
| The audit deals a mix's three tones at once. | Two parties could get one tone. | Stricter, since a shared tone could hide a leak. |
| The test of a transferee's codecs checks the agent's first offer, and a backlog has old and doubled chunks. | Two regressions were fixed. | Stricter. |
| Two tests of a phone with another's Via are gone, with that half of `unregistered-phone-gets-anothers-calls`. | The rule ousted a gateway's phones, and was undone. | **Weaker**, as the product is. The case is [an open bug](bugs/silent-phone-on-anothers-nat-port.md) with a test. |
| A re-INVITE without SDP is offered PCMA, and no longer G.729. | It now gets only codecs that can be recorded. | As strict for the narrower rule. |
| A prefix that has lost its plus is tested with one country's tenants, not two. | The rule refused 611 beside country code 61. | **Narrower**, as the rule is. |

### The menus' drain

The test with real phones again allows [one outcome](bugs/interop-drain-expected-to-spoil-entry.md): the entry stays whole. Neither of its two drains has a phone that sends keys by INFO.
On crowded cores, 56 entries of 56 stayed whole, and a build that asks again after every drain failed. One run stopped later, since compilers on the same cores had starved a server and its address stayed away.
It still needs real time: a phone that stalls for 1.2 s ends its entry, and the two holders' reports must come within 0.75 s.

### New tests

The 19 new tests that use real time or sockets passed 30 runs each on busy cores. Most also passed under the race detector.
Eleven of them were also run in processes that were stopped at random for up to 1.2 s. One then failed, for [a fault of the mixer's](bugs/stalled-mixer-forgets-lost-speech.md).

Five of the twelve tests that came with 02c2a6c5, c0ba04d7 and 67c83606 had never been seen to fail. So the parts of those fixes were undone in 14 ways, one at a time. Each made a test fail, and each of the twelve failed for its own fix.

### The last changes

A model that tested the last fixes read the three edits above. It found the script stricter, and the registrar's two tests still a little weaker than they once were. The menus' test is stricter on its outcome, but no longer kills the drained server in the middle of the entry.

`TestAMessageThatBeginsInAStallOwnsToWhatItHasNoRoomFor` gained a case, and keeps its first. A model that had not written it read that.
The history's load no longer counts an empty INFO as a digit. Only its author has read that change.

## Level 5

Models that had written none of the changes read these.

| Test | Change | The reader's verdict |
|---|---|---|
| `TestPlainAudioFromAnUnshownAddressAndPortIsHeard` | Its carrier sends from its own pool. | Weaker. A carrier's far source [is no longer sent audio](bugs/field-pooled-trunk-loses-audio-it-had.md). Another test now requires that it is still heard. |
| `test/repro/records-cut-csv-passes-for-whole` | A refusal counts as a pass. | As strict, once it required the status 505. |
| The simulation's judge of bills | A cleared leg lasts until its end has the BYE. | Stricter, but for one upper bound that follows the same rule. |
| `TestRecordWaitsForAnEndThatIgnoresOurByeOnlyWhileThatTalks` | It replaces a test that wanted the record within 1.5 s. | Looser by design. |
| `TestHeirGivesTheBillThatTheOwnerWouldHave` | It compared the bounds, and no longer the final bill. | Weaker. It [now compares both](bugs/bills-heir-forgets-a-witness.md), with no exception. |
| `TestATrunksSilentDialogsShareItsPlacesForPulses` | Its forerunner pinned a bug. | The same budgets, but it does not count the probes that leave. |
| `TestProbesKeepToACarriersRateAndHoldUpNoTakeover` | Its calls have places for probes. | The same bounds, and no longer covers calls without one. |
| Four tests of the lease after a shared stall | They wait 31 s, where it was 6. | Looser. A shared stall now lengthens the lease for up to 30 s. |
| `TestAMessageWaitsForTheCallsNextOwner` | It waits 250 ms, where it was 25. | Looser, as the look-up backs off. |
| `TestSlowSavesTakeNothingFromARingTime` | It allows 1 ms. | As strict. The bug took 800 ms. |
| `TestListOfAnOfferedCallReopensNothing` | Its lag begins later. | Weak before and after: it passes without the check that it names. |
| `TestAFileThatWorkingMembersRefuseIsGivenUp` | It now wants the sound merged. | Stricter. |
| The history's checker | It excuses no drain for an old epoch. | Stricter. |
| `test/repro/store/sound-soak` | With its new fault `slow`, a refused recording is excused until a slow time that overlaps its retry has ended. | It was added after a failure, and was too wide: it also excused later calls. It is gone, and [the system is mended](bugs/sounds-refused-recording-begins-late.md). |

## A faster loss of a site

A model that had written none of the changes read every edit to an existing test, script, judge, model or promise from 6d446954 to 7160f5ed, and another those up to 51deca5b. Those that only follow a signature or add a case are left out.

| Test | Change | The reader's verdict |
|---|---|---|
| `TestManyServersAdmitWhatTheirLedgerTakes` | Its servers are told the ledger's queue. | Weaker at first, as was the test of slow disks, whose ration could no longer begin. The first model is back with its 2.5 s, and the new one has 2 s. |
| `test/repro/net-packets-carry-their-dscp` | It wants DSCP 18 on the ledger's bulk connections. | Weaker: it would pass with fences marked as bulk too. `TestOnlyAClientsOrdinaryRequestsAreMarkedAsBulk` now covers a client's. |
| The two tests of a carrier's rate | Their ends wait in line. | The same limits. One had come to run only at level 5, and now runs at each. |
| The other tests of booked turns | They follow the lines that replaced those. | As strict. Each still wants the ends without audio first, and no turn before an end's own wait. |
| `TestTheListsAheadOfASitesLossHoldTheWholeShare` | It is replaced. | Stricter on what is listed and how often. Looser on when: a site is listed at its reports, not its suspicions. |
| `TestACallIsClaimedOnlyOnceItsEndsHaveTheLostOwnersMessages` | It allows 45 ms, where it was 80. | Stricter. |
| `TestHeirGivesTheBillThatTheOwnerWouldHave`, `test/repro/store/sound-soak` | Each loses an excuse. | Stricter. |
| `TestALeashedCommandRestsThroughABriefLapseAndGoesOn` | It waits for a process that is really stopped. | As strict. |
| The simulation's judge of bills | It also holds callees that were never put through. | Stricter. |
| The simulation's hunt group | Its excuse waits for the record. | As strict. It still needs a record with `no_answer`, which may now come later. |
| `TestRareSeedsOfBillsThatStillFail` | It gains three seeds. | Two failed at 6d446954 too. 6665593 passed there, under the older judge. |
| The mutant of the ledger's fence | Its pattern follows the new sweep. | The same check is cut out. |
| `model/delivery.pml` | An owner may write before its first save. | As strict. The assertion is the same, and every old rule is still needed. |
| P1, P3 and P5 | A drain resets no connection, and a resumed call survives a lost REFER. | Stronger. But a drain can now last 30 s for one phone that has gone. |
| P12 | While the store takes no writes, an emergency service that cannot be asked may be rung again. | Weaker: the rest of an open bug had become an exception, for addresses that move too. The sentence is gone, and the bug is a known issue. |
| `test/repro/phones-lone-backup-refused-after-outage` | Its steps moved to a library. | The same. Its variant with a restart is expected to fail, and is a known issue, since [its proof](bugs/phones-lone-backup-refused-after-restart.md) does not cover the script. |
| `test/repro/gray-common-stalls-fence-healthy-servers` | It is listed as the test of [an open bug](bugs/gray-common-stalls-still-replace-one-server.md). | The script is the same, but `test/open` now expects it to fail, so a return of the older, larger bug would pass there. `test/repro/run` still calls its failure a bug. |
