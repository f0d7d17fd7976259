# A second reading of level 4

A model that wrote none of the product's code read every change since b9838188 to an existing test, judge, script, scenario or promise, and every proof that a bug has no fix. It then tried the fixes from the manual.

Comparing the names of all tests before and after found what no author's notes had: a new file had replaced an old one of the same name.

## Changes that were looser

| Change | What was lost | Now |
|---|---|---|
| 9935d7ec wrote a new internal/call/unheard_test.go over the old one. | Four tests of messages and greetings that cannot be played | They are back in unplayed_test.go, and pass. |
| 6d418bda dropped `newer.yaml` from the test of `upgrade finish`. | The only check on real nodes that a new level's setting is refused before the finish and accepted after it | It is back, with `max_calls: 0`. |
| 9ccec755 let test/repro/run pass a script that shows an open bug. | It also passed such a script's control, which must say `ok`. | A control fails again. |
| 6d418bda deleted the tests that shut out builds of levels 0 and 1. | Such a build can still return after a whole cluster was stopped and upgraded. | The tests that open their data now start each such build again, and it is shut out. |
| 417b7df0 let the history's new rule on old epochs pass every request, since an heir repeats the INVITE of a ringing call. | An old epoch's BYE or re-INVITE to an end that was left alone | Only that INVITE passes. |
| e8095d1e gave `gray-starved-cluster-loses-calls` 1.4 cores in place of 0.8, and its own check of bills. | That check looks at a call's length and its doubt, and not at its legs. | The script is new, and now marks a measured threshold. The bug stays open. |

## Changes that are as strict

| Change | Why |
|---|---|
| P3 and P5 have their earlier words. | P3 is stricter. P5's reset is the price that was asked for. |
| The lab's judge and the history's checker count late responses, late ACKs and reused CSeqs. The simulation's judge counts a BYE's reused CSeq. | All are stricter. The first two go by the product's own `Owner-Epoch` header and pass a reply without one, so a unit test must keep that header there, as one does. The audit has no such rule. |
| `old-reply-reaches-an-end-after-the-claim` accepts a reset. | The first script needed a 200 on a connection that the fix must reset. Any 200 is judged as before, the control allows no reset, and the phone must ring again. |
| The simulation leaves a ring group's loser out of the call's length. | That callee was cancelled and never bridged. Its own leg is still judged, and the call's upper bound is tighter. |
| An emergency call may be answered before it is saved. | This narrows the first paragraph of the promises, and only where the call would otherwise fail. |
| The lab waits for steady servers, and voids a run whose lines were late. | A void run is no pass. But no scenario now begins on servers that have just started, so results from before and after are not of the same test. |
| Tests of behaviour below level 3 are gone, and other tests run at level 3. | No server runs below it. `TestReleasedAnchorsStop` and the test of a fenced backup had asserted level 0's behaviour, and other tests hold level 3's. |
| The scripts' kit cancels pending timers. | `bills-hang-up-in-takeover-trusts-echoes` no longer reaches its crash, since the vanished party is found first. The simulation's test has the crash. |
| Backups in tests have `--unencrypted`, limits have new types, and clashing extensions come from a restore. | The assertions are the same. |
| A source from another address and port is latched, more dialogs get pulses, and a warning became a refusal. | Each asserts the behaviour that was asked for, as exactly as before. |
| The lab's judge of recordings counts what an end sent before its answer. | It had taken early media for speech that the file lacked. A new doctored run that lacks 1.1 s after early media still fails. |
| A supervisor's mark must be louder in a recording. | A real mark has the full level, and only the rest of a cut stamp falls between the two limits. |
| `TestReleasedAnchorsStop` waits 1 s for the last holder, where it waited 0.25 s. | The behaviour changed, and 1 s is P3's limit. |
| A callee's refusal on a spare trunk ends the call only after 20 s. | The earlier test had asserted the first regression below. |
| An open bug's test may stay while the README lists it among the limits. | The test is still expected to fail. |
| The flood of `stress-flood-loss` lasts 12 s, where it lasted 6 s. | It covers the same fault, and the scenario's limits are the same. |
| `lease.MaxSlack` is 3 s, and the simulation's test of it follows. | A starved server is kept for less time and must be replaced sooner, as was asked. |
| `calls-withheld-number-shown` and the history's check of the webhook allow for `hidden_from`. | The manual gives that field to the operator alone, and both now check that others lack it. The second is this reader's own change, as is the rule on a ringing call's INVITE above. Nobody else has read those two. |

## The proofs

| Bug | Verdict |
|---|---|
| [A like phone on another's NAT port](bugs/silent-phone-on-anothers-nat-port.md) | **Holds.** Withholding calls until the phone proves itself fails the second history too, and a `reg` event reaches only phones that subscribe. The new rule's price was seen: after 50 s without answers, a phone that first registered a new line no longer rang on its old one. A refresh of an old line did no harm. |
| [Four of five behind a force](bugs/store-four-of-five-serve-behind-force.md) | **Holds, but not for the page's reason.** After a stop of all five, the four could wait for the fifth, as two of three already do, and that would close the script's case at a cost in availability. What no rule closes is four that are only cut off when the fifth is forced. They see a dead member, and P1 has them serve. A new secret would not reach them. |
| [A sole founder's old image](bugs/store-sole-founder-goes-back-whole.md) | **Holds** while a cluster of one must restart unattended. |
| [Plain disks](bugs/members-disk-shows-records-and-sound.md) | **Not proved as the bug is worded.** It holds where the secret is on the stolen disk. A key in a TPM or on another disk also starts unattended, and sealing would then protect the data. An encrypted volume does that, and `doctor` asks for one, so this is a choice. |
| [A NAT neighbour](bugs/neighbour-wins-audio.md) | **Holds.** Swapping the senders changes no packet. |
| A hang-up without a witness | **Holds.** Two hang-ups whose last copies both fall in the outage leave the same evidence, which is none. |
| [A force's estimate](bugs/store-force-strands-live-calls.md) | **Holds.** No wait is long enough for a disk that may never return. |
| [A transfer in a long outage](bugs/late-transfer-of-a-lenient-phone.md) | **Holds.** Some message is the last, and its loss cannot be told from that of its answer. |
| [A reset of a phone that is out of reach](bugs/crash-resets-phone-out-of-reach.md) | **Holds** under P3. Bytes that may be on their way are delivered, reset or waited for, and the wait has no bound. |
| A machine that is paused with its clock | **Holds** for ends without keys. The pause can fall between any check and the send. |
| [Fixed addresses and NAT](reach-of-phones.md) | **Holds.** Only the phone can open a second way. |
| Clear text by default | **A choice, not a proof.** A server cannot make a phone encrypt, but `require_encryption` could be the default. It would refuse most carriers, and every phone until it trusts a certificate. |
| [The two known errors of bills](bugs/known-errors-of-bills.md) | **Holds** for a party that sends no RTCP while muted, and for a callee whose audio does not begin with its answer. Other ends leave evidence. A doubt could cover both, at the price that the page names. |
| [Silent legs past `max_probed_calls`](bugs/silent-carrier-legs-past-eight-billed-short.md), and [a last silence after comfort noise](bugs/recording-hides-its-last-gap.md) | **Hold.** Such a party sends the same in both cases. |

## Trying the fixes

Three bugs were new, and are fixed. Two came from fixes that act on a guess. Each script passes its control.

| Script | What it showed |
|---|---|
| [field-spares-refusal-cancels-slow-call](../test/repro/field-spares-refusal-cancels-slow-call) | A spare's 486, 480 or 404 cancelled a first trunk that needed 13 s. b9838188 connected those calls. |
| [trunks-muted-carrier-loses-audio-in-move](../test/repro/trunks-muted-carrier-loses-audio-in-move) | A carrier that was mute for 6 s was moved and never heard again, with no fault at all. b9838188 kept it. |
| [trunks-redirect-uses-other-tenants-account](../test/repro/trunks-redirect-uses-other-tenants-account) | A 302 sent one tenant's call out on another's own trunk. |

In Chromium, a route's shares typed as `75%` were reported as saved, and deleted. That is fixed too.

These inputs found nothing:

- Ten calls from a pool of NAT addresses or behind a NAT, through a crash, with holds, mutes, new addresses and recording.
- Twelve kinds of emergency call, each on hung disks, on full disks and on a sole node. All connected within 2.2 s and had one record.
- Seven answers of a held carrier to a probe for an unknown dialog, and twelve national numbers.
- Five kinds of level 4 setting and a scoped token before the finish, a roll-back, and backups of three kinds.
- Every path of the API with the scopes `metrics`, `wallboard` and `listen`.

These are small, and were left:

- While the members' disks are full, the front desk is told of an emergency call only once they have room.
- An empty cluster refuses an export that has a stored clash of an extension with an emergency number. A backup restores it.
- A disabled trunk carries an emergency call, but gives the service's call-back 503.

## The outside check

The promises are P1 to P13, and [the audit's rules](../audit/README.md#rules) cover each. The history's checker adds old epochs' replies. Neither has a rule for tokens' scopes, a tenant's emergency numbers, a cut from one carrier or a store that takes no writes, so those were tried as above.
Every run had phones on TLS. These are all of them, one each:

| Build | Run | Result |
|---|---|---|
| 7e943e65 | Audit, seed 560401, 13 faults, 1,311 calls, on three cores shared with builds | Failed. Two calls were billed 0.25 s long, one had a needless doubt after a long outage, and two had gaps of up to 288 ms in a surge. |
| 00ba53d4 | History, 8 faults, 574 calls | Clean, once the checker allowed a ringing call's repeated INVITE. |
| 00ba53d4 | Audit, two sites, seed 560402, 5 faults, 952 calls, on those shared cores | Failed, with 90 lapses of a lease. A site was not back at work 200 s after a cut. Ends got needless re-INVITEs, lamps and queues lagged, and one bill was 1.4 s short with no doubt. No call was lost. It was not traced. |
| 5ac73376 | History, a roll from b9838188 and back with kills, 452 calls | No call was lost. Five stray BYEs reused a CSeq, as b9838188's do, and one packet's header changed after a hold. |
| 3709cf34 | Audit, seed 560403, 13 faults, 750 calls | Every promise was kept. |
| 3709cf34 | History, a hook of 1 s, drains, a kill and an outage of 31 s, 444 calls | No call was lost. A transferor's leg was 1.1 s off at the kill, three `silent_ms` were too long, two streams stepped back by up to two packets, and one had changed headers. After the outage a phone behind NAT was not cleared, and two digits got 500. |
| ddd866a6 | History, 6 faults, 651 calls | Clean, but for a first INVITE whose repeat crossed its 200 and was counted as a re-INVITE. |
| ddd866a6 | Audit, two sites, seed 560402, 30 faults, 1,377 calls, on six cores | Failed, as below. Owners, records, bills and recordings were right, and the worst silence was 2.0 s, or 119 ms in a drain. |

In the last run two calls had gaps of 210 and 219 ms in a surge of 5,000 calls a second, where the limit is 200 ms. And one caller got BYE in place of a mailbox's tone.

That tone was due in a second in which the cluster refused new messages. The store's leader had been cut off for 7.6 s. As it returned it logged that no majority had a disk for sound, and the new leader undid that 1.0 s later.
Probably `watcher.round` in internal/sounds/keeper/health.go had counted two rounds of the cut while it still led, and its write waited for the cut's end. That code is as in b9838188.
A script that cut the leader off 26 times on this build and 13 times on that one never showed it, and the bug had no test at the time.
`TestALeaderThatIsCutOffRefusesNoMessageOnItsReturn` now shows that cause, and it is fixed. Resetting the count at the loss of the lead would not have been enough, since the write was already waiting. So a round that may lead to a refusal begins only once a majority has answered a read.

## The reader's own changes

Another model read the two that it made to the history's checker. Both are sound. Only a ringing call's repeated INVITE is left out of the new rule on epochs, and the webhook's record must now equal the operator's without `hidden_from`, as the manual says.
