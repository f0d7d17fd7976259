# A second reading of level 4

A model that wrote none of the product's code read every change since b9838188 to an existing test, judge, script, scenario or promise, and every proof that a bug has no fix. It then tried the fixes from the manual.

Comparing the names of all tests before and after found what no author's notes had: a new file had replaced an old one of the same name.

## Changes that were looser

| Change | What was lost | Now |
|---|---|---|
| 9935d7ec wrote a new internal/call/unheard_test.go over the old one. | Four tests of messages and greetings that cannot be played | They are back in unplayed_test.go, and pass. |
| 6d418bda dropped `newer.yaml` from the test of `upgrade finish`. | The only check on real nodes that a new level's setting is refused before the finish and accepted after it | It is back, with `max_calls: 0`. |
| 9ccec755 let test/repro/run pass a script that shows an open bug. | It also passed such a script's control, which must say `ok`. | A control fails again. |
| 6d418bda deleted the tests that shut out builds of levels 0 and 1. | Such a build can still return after a whole cluster was stopped and upgraded. | Only b9838188 is tested for that. |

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
| A machine that is paused with its clock | **Holds** for ends without keys. The pause can fall between any check and the send. |
| [Fixed addresses and NAT](reach-of-phones.md) | **Holds.** Only the phone can open a second way. |
| Clear text by default | **A choice, not a proof.** A server cannot make a phone encrypt, but `require_encryption` could be the default. It would refuse most carriers, and every phone until it trusts a certificate. |
| [The two known errors of bills](bugs/known-errors-of-bills.md) | **Holds** for a party that sends no RTCP while muted, and for a callee whose audio does not begin with its answer. Other ends leave evidence. A doubt could cover both, at the price that the page names. |
| [Silent legs past `max_probed_calls`](bugs/silent-carrier-legs-past-eight-billed-short.md), and [a last silence after comfort noise](bugs/recording-hides-its-last-gap.md) | **Hold.** Such a party sends the same in both cases. |
