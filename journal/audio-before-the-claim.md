# Audio before the claim

## Problem

The first takeover listed a lost server's calls, claimed each, decoded it and only then reopened its anchors. The lab's phase times showed where that went:
after the fence, the list took 4 ms and the claims 11 to 36 ms more with 30 calls. With 700, a benchmark of the store alone gave 17 ms and 40 to 44 ms. etcd applies
writes one after another, so batching gained under 10%. On a machine with no idle core the claims landed 480 ms after the fault, and the adopters' loops then needed up to 900 ms more.

## Options

| Option | Effect | Verdict |
|---|---|---|
| One put for each claim, in place of two puts and a delete | Claims in 20 ms, measured in the store's benchmark | Halves the step but keeps it, and needs another way to list a server's calls. |
| Read the calls ahead while the lease runs out | Hides the list, not the claim | Added later ([warm-heirs.md](warm-heirs.md)). |
| **Put the anchors in the ownership record, and reopen them from the list** | Takes the claim and the decoding out of the silence | Chosen. |

## Why it is safe

The list is read after the owner is fenced and quiet (or [the fence vouches for an earlier one](warm-heirs.md)), so it is the last that the owner saved, and a hold, transfer or end is saved before it takes effect. Two survivors that disagree about the plan
install the same thing, and their orders give way to those of whoever wins the claim.

The cost is a larger ownership record. With fixed addresses there is no gain, since an end must first be told of its new anchor.

## The tail that was left

With 3 servers and about 30 calls on the lost one, the worst silence fell from 200 and 232 ms to 182. At full size it was still 238 to 294, though the anchors were open by 190.
I sorted every gap of one run (768 calls lost, worst 309 ms) by where its two anchors were, by whether packets were lost or only late, and by when it began. There were three causes.

**The claim cut the audio again.** Anchors were reopened under the call's present epoch, since I feared that under the next a loser's late order would overwrite a winner's hold. The claim then raised
the epoch at one anchor at once, and at the other only when that server's loop got to the order. In between, the first refused the second's audio. About 130 streams had a second gap with lost packets, of up to 157 ms,
and where it began before the first packet was through, the two gaps were one.

| Option | Verdict |
|---|---|
| Accept the epoch before, as after a handover | It gives up part of "one epoch is accepted". |
| Switch in two rounds | Twice the orders, and both epochs are accepted in between. |
| **Reopen every anchor under the next epoch, by an order that bears the present one** | Chosen. Whoever wins, the claim brings that same epoch. The order's own epoch, and a mark on the anchor, make it give way. |

**The claims held up the addresses.** A server that inherited no address had its list first and claimed at once, and, as I read it, the heirs' address writes queued behind those claims. One took 45 ms, where the fence had taken 3.

**The re-INVITEs took the audio's cores.** 2,800 of them, half of them from owners that lived, made the heirs' packets 30 to 90 ms late. With a moved address none of them is urgent.
Claims and re-INVITEs now start 60 ms after the list, at [a pace](#the-pace) that was then 800 calls a second for each server.

| Worst silence in ms, one run each, alternately, on a quiet machine | Before | After |
|---|---|---|
| About 850 calls, sampled audio | 329 | 230 |
| About 770 calls, all audio | 387 | 255 |
| About 2,100 calls, sampled audio | 342 | 255 |

The price is that the last claim lands later: at 515 ms and not 305, or at 978 and not 590 with 2,100 calls. A hang-up or hold on such a call waits as long.

My first pacer set its next turn 10 ms after it had run the last. A lone survivor's loop is full of re-INVITEs, so 7,323 claims took 9.2 s in place of 3. It now takes the turns that it has missed.

## The pace

Eleven survivors at 800 calls a second each still showed in the untouched calls, 200 to 500 ms after the fault. Alternately, on 16 shared cores with a fifth of the audio:

| Calls a second | Worst gap of an untouched call, ms | Set-up p99, ms | Last claim, ms |
|---|---|---|---|
| 800 | 110; the other run was starved before the fault, and had 733 | 421 | 671 |
| **300** (chosen) | 87, 60 | 262, 279 | 889, 852 |

That is thin evidence, but the [runs on 32 cores](announcing-early.md#result) agree with it. A hold or a BYE on a call of the lost server waits about 350 ms longer, and the BYE is still billed from its arrival.
A hang-up could also overtake the paced news of its address's move, which [cut bills short](billed-length.md) until it was mended.
