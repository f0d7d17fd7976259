# The billed length around a fault

## Problem

Bills were seconds off around faults: 5.6 s short in `fixed-addresses`, 3.5 s in `random-faults`, 5 s in a boot storm and 15.5 s short in `majority-loss`. The [audit](audit.md) had a call of 4.5 s billed 16 ms.
The simulation passed, because it excused 5 s too little with loss or TCP, 15 s too much after a lost connection, and the length of every short fault.

I first replaced those excuses with a model of what the cluster can know: a bill may be short only by the time in which no surviving anchor heard the end. Under that model 890 of 48,000 seeds failed at 816a05c.
Of 247,255 bills, 1,445 were over 1 s too long, by up to 42.6 s, and 187 too short, by up to 41.5 s. So the larger fault was overbilling, which no run had shown.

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
| Reading | My first version held our BYE for 32 s behind a probe that some carriers ignore. |

I could not reproduce the audit's A42 at 816a05c. It was seen at 4c98662, where an end that was owed a re-INVITE got no credit up to an outage, and 2b8797d had changed that.
The nearest case that still failed, an end that leaves a re-INVITE unanswered as an outage begins, is now a test.

