# The billed length around a fault

## Problem

Bills were seconds off around faults: 5.6 s short in `fixed-addresses`, 3.5 s in `random-faults`, 5 s in a boot storm and 15.5 s short in `majority-loss`. The [audit](audit.md) had a call of 4.5 s billed 16 ms.
The simulation passed, because it excused 5 s too little with loss or TCP, 15 s too much after a lost connection, and the length of every short fault.

I first replaced those excuses with a model of what the cluster can know: a bill may be short only by the time in which no surviving anchor heard the end. Under that model
one seed in 60 failed at 816a05c, and mostly by billing too much, which the lab's runs had hardly shown.

## Causes

- The record was written in the step that ended the call, from whatever the owner knew. Its last report could be 5 s old, and the other end had not yet been able to answer.
- Reports and messages were dated when a loop got to them.
- The answer was dated from a 200 that might never have arrived, and early media counted as proof that it had.
- A server's loss was dated within a second, from its heartbeat.

## Options

| | |
|---|---|
| Report every second | Rejected on paper: 16,000 reports a second at 8,000 calls, and an overloaded server drops reports first. |
| Report every start and stop of the audio | Rejected on paper: a report for each burst of speech, from every end that suppresses silence. It is also lost in just the faults that matter. |
| Delay the call's end until the evidence is in | Rejected on paper. An end that has gone would stay in the call, and every rule about transfers and offers would have to allow for it. |
| Leave a late BYE unanswered, and count back 31.5 s from its last copy | Rejected on paper. It is the only way to date a BYE that nobody heard, but it rests on the phone's timers, and would bill for silence. |
| **End the call as before, and let only the record wait while the witnesses are asked** | Chosen. |

[An earlier entry](outages.md) had rejected the last one, because the record must be saved before the BYE is confirmed. That was wrong: only the BYE's time must be.

A leg that leaves in doubt has two bounds, its last sign and the BYE. Its anchor is asked first, and the end only if that leaves a gap. A call that ends in doubt costs a question and one or two more writes; any other costs nothing.

An anchor that is about to die cannot be asked. For that case it reports a stop at once, but only after a report that said the audio flowed. That bounds an end at two reports in 5 s, and "flowing" then means "until at most 0.7 s ago".
An end's first stop is probed at once, and only an unanswered probe is saved.

## The answer

I built two designs.

The first kept the time of each copy of the 200, and billed from the last that left before the caller's ACK. An heir cannot know the copies that its predecessor sent. Dating them by its heartbeat billed 30 s too much (harsh seed 294):
the owner had resumed after an outage, sent the 200 and died. A stalled holder broke it too, by sending a copy late. Each mend needed another field.

The second bills from 250 ms before the caller's first proof. It needs no history, and no fault can make it too long. It has a price. A call that is answered in the last 250 ms before its owner dies has no saved ACK,
so in an outage it loses the outage, in which it had no audio. The audit, which aims answers at faults, saw 38 such calls in two runs. Saving each ACK at once would close that window at a write for every call.

## What more seeds and real runs found

| Found by | Fault |
|---|---|
| Seed 3685 | A BYE waited 2 s for a stalled loop. Messages are now dated as they are read, and reports by their anchor. |
| Seeds 19277, 70229 | An end repeats a response after it has hung up. A response now shows life only as of its request. |
| Harsh seed 8792 | An anchor had answered and was removed, and its owner died before saving the answer. |
| Harsh seed 100205 | My own: an end that stopped as its address moved stayed "flowing", and was never probed. |
| The audit, A51 | A handover lost what the anchors had heard since their last report. |
| Separate machines | A silent carrier kept to a lost fixed address, and its BYE came 3.5 s late when the address returned. Only phones had been probed for that. |
| The audit, A51 again | The same for an end that had just come off hold, and so was not known to be sending. |
| Seeds 184096, 516615 | Both ends hung up, and the second BYE was still in the queue when the first ended the call. |
| Reading | My first version held our BYE for 32 s behind a probe that some carriers ignore. |

I could not reproduce the audit's A42 at 816a05c. It was seen at 4c98662, where an end that was owed a re-INVITE got no credit up to an outage, and 2b8797d had changed that.
The nearest case that still failed, an end that leaves a re-INVITE unanswered as an outage begins, is now a test.

## Results

The simulation, with `-first 800000 -seeds 40000`, which adds 8,000 harsh seeds. Both commits were held to the final model, and no fix came from this range.

| | 816a05c | 2a4719e |
|---|---|---|
| Seeds that fail, of 48,000 | 813 | 2 |
| Bills over 1 s too long, of 247,000 | 1,343, by up to 42.2 s | 2, by 1.5 s |
| Bills over 1 s shorter than could be known | 165, by up to 40.1 s | 2, by 1.02 s |

The model gained allowances on the way, each for a case in the [known errors](../docs/call-records.md#known-errors): a lost BYE or ACK, and an end that leaves between two faults.

Real processes, one run each unless two figures are given:

| Run | 816a05c | After |
|---|---|---|
| `small-fixed-addresses` | 78 ms | 74 ms (16bd82a) |
| The same with 300 short calls, holds, and 30% of ends suppressing silence | 3,738 ms | 659 ms (f3cc939); 420 and 648 ms (16bd82a) |
| `majority-loss` | 15.3 and 15.8 s short | 15.3 and 16.1 s short (17ec293, 40ab3fe) |
| Its last fault alone, with 300 calls: bills over 1 s short where the anchor of the end that left ran on | 32 of 141, 242 s in all | 4 of 154, 26 s (487a9ae) |
| The same, where that anchor was dead | 125 of 149 | 108 of 135 |
| `random-faults`, 50 faults, seed 21 | | 1,484 ms short (487a9ae) |

I had expected `majority-loss` to improve. It cannot: by its last fault nearly all calls are on the three servers that then lose power, so no witness is left. The two bills over 1 s in `random-faults` were
hang-ups at a server that was frozen or cut off from its phones. The run at 420 ms failed for another reason: a new call got its carrier's 403 just after the loss.

## What only the full size showed

`harborline` billed two calls 2.5 and 4.1 s short after one machine loss. Their owners lived, and [put off](audio-before-the-claim.md#the-pace) telling each call that its end's address had moved.
The hang-up came first, and was dated by the last periodic report, as if there had been no fault. The wait is 60 ms in the simulation and up to a second with 2,000 calls, so no seed had hit it.
A call now hears of a move before any SIP message. It cannot yet if the lost server's calls have not been listed, which after a killed process takes some 40 ms.

## Still open

- About one fresh seed in 25,000 breaks the model. Most have three or more faults and are off by 1 to 3 s: 645946 and 817660, harsh 19133 and 57570. Harsh 604099 and 111709 leave out an outage that an anchor had witnessed.
- A frozen server's socket holds a BYE with the kernel's time of arrival. Reading that would date a hang-up over UDP while a majority is frozen. Not built.
- A silent end on a lost fixed address is probed 1.4 times a second for the rest of its call, or until it sends a request. I did not measure that load at full size.
