# The simulation, and what it found

## Problem

A run of real processes hits a given half-millisecond of a call by luck. The promises have to hold at each of them, and under a second fault during the first one's repair.

## Choices

- **The lab's phones, not scripted ones.** They were already event-driven and share no dialog code with the server. They needed a seeded token, a virtual clock and audio streams without sockets.
- **A fault strikes inside a handler.** Each send, write and order to a relay is a step. A freeze holds back that step and the rest of its handler, and on the thaw they run before anything learns of the fence.
- **Stories are straight-line code**, run as coroutines: dial, ring, answer, talk, hang up. The promises are checked inside the verbs, so a new kind of call is a few lines.
- **No datagram is lost twice.** With independent loss, one seed in some thousands would exceed any time limit through SIP's own back-off, and limits would have to be loose.
- **Audio is a question, not packets**: "where would a packet from this end come out now?", asked every 20 ms.

## What it found

I expected the fault at every step to find the most. It found nothing: every story passed on its first run. Every fault below needed loss, reordering or a second fault, and came from the seeds.

| Seeds | Fault | Cost |
|---|---|---|
| 8 of the first 2,000 | An heir's CANCEL overtook its repeated INVITE and got 481. | A phone rang for ever. |
| 1174 | A second heir forgot the ACK that carried a late answer. | A saved call lost. |
| 438 | With fixed addresses, an end was moved to "no address" in a moment when none was reachable. | A saved call silent for good. |
| 2848 | The refused write of a repeated INVITE dropped the claimed call of the same id. | A call that nobody ran. |
| 3273 | A re-INVITE overtook a transfer's last NOTIFY. | The transferor never learnt the result. |
| 2621, 5892 | A re-INVITE reached the caller before the 200 OK, and its 481 came back after the ACK. | A saved call lost, after one crash. |
| 7031 | Restarted grantors assumed a lease of 3 s. | Over 5 s of silence. |
| 4299, 81300 | With fixed addresses, a cancelled INVITE's responses went to the lost address. The first fix made it far more common: 28 in 40,000. | A phone rang for ever. |
| 63452 | An ACK sent behind a shut gate was not repeated on resuming. | Over 5 s of silence. |
| 114991 | Nobody acknowledged an earlier owner's unsaved re-INVITE, so the phone refused all later ones. | Over 5 s of silence. |
| 37648, 140988 | With fixed addresses, a second heir did not go on clearing such a phone. | A phone rang for ever. |
| 98929 | A message kept for a lost fixed address went out, after newer ones, when the address came home. | An end's audio moved to an old anchor. |
| 165982 | After a freeze, a suspension was dated from the thaw. | Over 5 s of silence. |

None gave two owners or two records. A seed names a run only together with the code, since any change shifts the random draws, so a kept seed may drift away from the case that it once hit.

## The long runs

Seeds 0 to 199,999 were run twice. The first run had 7 failures, all with fixed addresses. The second, after their fixes, had 1 (84285, a carrier left ringing), which passes since a later
change to calls. It played 399,862 stories, 87% of them to their end, and took over 104,820 calls. The stricter check of CSeq below came after it, and has passed seeds 0 to 29,999.

Later runs checked every bill and every transfer's result, and added the [harsh seeds](outages.md). Each took 6 to 9 minutes on 8 cores.

| Commit | Seeds | Failed | Harsh seeds | Failed |
|---|---|---|---|---|
| 1c0b023 | 200,000 | 0 | 40,000 | 15 |
| e485db6 | | | 80,000 | 8 |
| 5cd4ce5 | | | 100,000 | 10 |
| a645a29 | | | 100,000 | 3 |
| 3995da0 | 200,000 | 1 | 40,000 | 0 |
| c0f7637 | 200,000 | 1 | 40,000 | 0 |
| aa09e6f, with the stricter rules for bills and [below](#taking-the-excuses-back) | 200,000 | 23 | | |
| 9c7f127 | 200,000 | 3 | 40,000 | 6 |
| 0f94fdf | | | 80,000 | 5 |
| 506c656 | 200,000 | 0 | 40,000 | 14 |
| 6f3e793, 3b3ab1a and 5480afc | 200,000 | 0 | 40,000 | 0 |

All start from seed 0, so the last runs repeat seeds from which the fixes came. The one that failed at c0f7637 is 60574, with four faults: an heir's CANCEL overtakes the INVITE, and the callee's 183 dies with its holder.
The callee rang until its next provisional response. [That is mended](order-of-requests.md#a-cancel-that-overtakes-its-invite).

The failures since were bills, but for two that were the simulation's own. In harsh seed 25774 the model dropped a REGISTER's answer at a shut gate, where the real transport waits. In 34764 the judge expected
a hang-up to be passed on whose only BYE had died, unsaved, with a server. The 14 at 506c656 came from telling a call of a move ahead of every message, which made it doubt an end's answer to a probe.
I first blamed BYEs kept through the outage, and that fix changed nothing. Only a hang-up now makes the move go first.

Fresh seeds still fail now and then, mostly [on bills](billed-length.md#still-open). In 706883 a ring group's loser, which had made the offer, gets an ACK without an answer and then BYE:
a [known gap](../docs/reference/calls.md#where-stayline-bends-the-rfcs). Harsh 310399 was the judge's: its margin before a fault left out the end's round trip.

## Where the judge was wrong

Four of its checks were too strict at first, and were narrowed:

- A BYE with an old epoch's CSeq, sent in answer to a stray response, to an end whose dialog was already over.
- An ACK without an answer, sent blindly after a CANCEL in case a 200 had gone to a lost fixed address. The call is being cleared.
- A transfer's target may ring twice when a fixed address is lost, and the story answered only once.
- An SRTP phone that makes no offer was offered plain audio, rightly, since it was not provisioned for SRTP.

Each excused more than it had to, and was narrowed again: to a BYE alone; to that ACK, with fixed addresses; to a lost fixed address or an outage of over 32 s; and a phone that is provisioned for SRTP
now makes a late offer. [Proofs](../docs/internals/proofs.md) lists what the harsh seeds made me excuse.

One check was too lax, and only a mutant showed it. With the epoch taken out of CSeq, every test still passed. No single fault catches that, since the old owner saves before it sends;
it takes a second, after an heir's unsaved re-INVITE. The seeds had such cases, but the judge told a new request from a repeat by its branch, and the second request had the
same branch. It now compares the method and body too.

## Taking the excuses back

The audit named four places where the harsh seeds had made the judge lax. Each narrower rule found something.

| It was | It is | What that found |
|---|---|---|
| A story was not judged once any of its ends had timed out near an outage: 124 failures in 6,000 harsh stories went unseen | Only that end's call is excused, and only if no copy of its message could have been answered. Each datagram is looked at. | A last copy that waited for a lost 491. A transfer made to a target whose 200 had been kept for 40 s, which cost the customer's call. |
| Patience started again after an outage, and a hang-up had 8 minutes to be passed on | The clock only stops. A hang-up has 5 s; with loss I had to allow 9, for SIP's own back-off (seed 43011). | An end that went as its anchor changed holder was never asked, so its call stayed up. |
| CSeq was judged only across epochs | [Within them too](order-of-requests.md) | Two causes of swaps. |
| A late offer could be silent until its TCP phone was back, or 4 s longer after an outage | No excuse | Three ways to lose its answer. |

The excuses for a REFER's 491 after an outage and for an ACK without an answer are gone too. Kept seeds drift, so each of these faults that a story can show has one.
