# The billed length around a fault

## Problem

The [first design](#the-first-design) brought most bills within a second, but it got there by a case for each failing seed. A leg had nine fields about its end's presence, and one function with five cases
decided whether a BYE's arrival could be believed. The simulation's judge had grown an excuse beside many of them. From outside it still gave wrong bills with no fault at all:

- A caller with early media that never sent its ACK talked for 28 s and was billed 250 ms.
- An end that muted and ignored OPTIONS was cut off at 33 s and billed 1 s.
- About one fresh seed in 25,000 failed.

## The rule

An end is billed from the first sign that it had the answer until the last moment at which it is known to have been in the call. [The manual](../docs/reference/call-records.md#the-billed-length) has it in full.
Two things made it possible to drop the cases.

**Proof and presumption are kept apart.** The old code had one time, and raised it both for a packet and for "no BYE had come when the fault began". A presumption that later proved wrong had
to be taken back, and each way of that was a case. Now `Seen` holds only proof and never goes back. The presumption is a separate time, the start of the *first* fault, so it does not matter in which order a
call hears of its faults.

**Silence is evidence only once something has come the same way.** The owner cannot know that an end's BYE is waiting at a stalled holder or behind a blocked link. But the answer to our own BYE takes that same way, in order.
So every record waits for that answer. It costs a round trip of delay and no write, because the record goes with the write that removes the call.

| Option | |
|---|---|
| Poll the anchor and the end twice a second while the end is out of touch | Rejected on paper. It would make the presumption about audio needless, but an heir needs the result, so it is two writes a second for each call of a takeover. |
| Probe every end after any lapse of the lease | Rejected on paper: two requests and a write for each call of a server that is already in trouble. An outage under 0.5 s is now ignored, and an end whose audio flows is not asked. |
| Always take the 200 to our BYE as the only probe | Rejected on paper. A phone that is ending the dialog itself may accept it, after an outage of any length. It counts only for an end that was in touch, or that ignored OPTIONS. |
| Count an unanswered OPTIONS as doubt | Built first. With ends that mute and ignore OPTIONS, 17 of 3,000 seeds of drains were billed 1 to 7.5 s short. Counting only an unanswered re-INVITE left 3 of 2,000. |
| Send the callee's ACK before the answer is saved | Rejected on paper. It would keep the two harsh seeds in which a slow save ran into an outage of 30 s or more, and the callee gave up. But an heir would then not know of a dialog that a carrier is billing. The judge excuses those two now. |

## What I got wrong on the way

| Found by | Fault | Change to the rule |
|---|---|---|
| Seeds of drains | An ignored OPTIONS stood at the head of the dialog's queue for 32 s, and a transfer's NOTIFY behind it. | OPTIONS gets no second copy. A re-INVITE takes its place. |
| The lab | I counted every end as out of touch after a takeover, so silent phones that were local to the heir were probed, and those that ignore OPTIONS got a re-INVITE. | A local end's messages never stopped arriving, so it stays in touch. |
| The lab, with frozen disks | Early media counted from when the 200 was made, though its save took 11 s. | From when it left. |
| The lab | The record of a talking phone that could not be reached waited 8 s for the answer to our BYE. | Its anchor is asked after 1 s. |
| Seed 209248 | That an end's audio had stopped was only a hint, and a handover lost it. | It is stored. |
| Seeds 311212, 339731 | An end had been given another Contact in a drain, unsaved, and its BYE went to a dead address. | An heir takes any end on a leaving address for rerouted. |
| Seed 323742 | A BYE overtook the ACK of a 200 that a frozen holder had kept for 2 s, and was taken for a withheld ACK. | Only after 5 s. |
| Harsh seed 102588 | Not the rule's: the simulation let the lease's clock drift by 4% against the same machine's wall clock, and so dated a 40 s freeze 1.3 s early. | |

## The call that stayed up with no record

One run in ten of several drains with a machine lost had left such a call, on real processes. I gave the simulation that mix, with connections that move in a drain. It showed one cause, and reading showed a second.
I did not see either on real processes, so I cannot show which it was.

- A holder with a stale route passed a TCP phone's request to the last owner, which passed it on to a server that had just died. Only the first hop kept a copy, and it waited for the wrong server's fence.
  A TCP phone never repeats a request. Now every hop keeps it, and a drain is not over until the owners that it last wrote to would have been fenced.
- An end whose last report said that its audio flowed was never probed. If the reports stopped coming and its BYE was lost, the call stayed for ever. It is now probed after 30 s.

## Results

Seeds that fail, in ranges that no fix had seen when they were run. The judge is stricter than the first design's: it excuses no lost ACK and no bill that is too long, so its figures do not compare with those below.

| Commit | First seed | Usual | Harsh | Drains |
|---|---|---|---|---|
| b2ee4bd | 1,000,000 | 4 of 50,000 | 2 of 10,000 | 2 of 5,000 |
| d816ef2 | 2,000,000 | 1 of 50,000 | 2 of 10,000 | 2 of 5,000 |
| 54406e9 | 3,000,000 | 2 of 50,000 | 3 of 10,000 | 3 of 5,000 |
| df53ca3 | 4,000,000 | 1 of 60,000 | 1 of 12,000 | 4 of 6,000 |

In the lab, a machine loss under 150 calls, with ends that suppress silence, ignore OPTIONS and send RTCP, billed all 374 calls within 10 ms (one run, at 4441b3b).

## Still open

This is the list as it stood at e95ccf3. [Two](bugs/bills-after-two-faults.md) [later](bugs/bills-in-a-run-of-faults.md) entries tell what became of it.

At e95ccf3, 6 of 200,000 usual seeds from 7000000 fail, and 3 of 40,000 harsh ones. No fix had seen them, and none is traced.
Five usual ones are billed 1.0 to 3.5 s too long (7026235, 7027426, 7037808, 7088144, 7150917), and in 7118416 audio reaches an end that was told that it would not.
The harsh ones are billed 1.2, 1.6 and 31 s short (7004694, 7011377, 7004974).

The seeds that fail at df53ca3 are 4055577 (usual); 4050164 (harsh); 4010777, 4040841, 4050042, 4050726 (drains). I have not traced those. All but one are bills, off by 1 to 2 s or, once, 30 s short; 4050726 loses a call to a timeout.
These kinds were traced in the earlier ranges, and are not mended:

- The presumption is wrong when an end leaves unheard and its owner is lost before it has saved its doubt. The bill is then too long (1011875, by 1.4 s). Only dropping the presumption would mend that, and every silent end that hangs up in an outage would then be billed up to 30 s short.
- Proof that two owners in a row fail to save is lost, so a bill can leave out a whole outage (harsh 3001975, 30 s; 2041248, 22 s).
- For 2 s after an outage a server's heartbeat gives that outage's start. If the server then dies, its heir dates the loss too early (harsh 404551 and 1020615, 1.2 s short). The heartbeat would need both times.
- Harsh 2041288 is billed 8 s too much after every machine was frozen for 40 s. I did not find why.
- An heir that is lost before it has saved the anchors to which it moved the ends leaves them bridged until their next report. An end can get its BYE in those 5 s (1020119).
- A re-INVITE that is 600 ms on its way to a holder can follow a newer one, which left from another address (330265).

Apart from the seeds:

- A frozen server's socket holds a BYE with the kernel's time of arrival. Reading that would date a hang-up over UDP while a majority is frozen. Not built.
- A silent end on a lost fixed address is probed 1.4 times a second for the rest of its call, or until it sends a request. I did not measure that load at full size.
- A caller that sends no audio, and keeps its ACK back for up to 32 s, listens for that long without being billed. Nothing tells it from one whose 200s were lost.

## The first design

This is the entry as it stood before the rule. Its witnesses and its dating of messages are still in use.

### Problem

Bills were seconds off around faults: 5.6 s short in `fixed-addresses`, 3.5 s in `random-faults`, 5 s in a boot storm and 15.5 s short in `majority-loss`. The [audit](audit.md) had a call of 4.5 s billed 16 ms.
The simulation passed, because it excused 5 s too little with loss or TCP, 15 s too much after a lost connection, and the length of every short fault.

I first replaced those excuses with a model of what the cluster can know: a bill may be short only by the time in which no surviving anchor heard the end. Under that model
one seed in 60 failed at 816a05c, and mostly by billing too much, which the lab's runs had hardly shown.

### Causes

- The record was written in the step that ended the call, from whatever the owner knew. Its last report could be 5 s old, and the other end had not yet been able to answer.
- Reports and messages were dated when a loop got to them.
- The answer was dated from a 200 that might never have arrived, and early media counted as proof that it had.
- A server's loss was dated within a second, from its heartbeat.

### Options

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

### The answer

I built two designs.

The first kept the time of each copy of the 200, and billed from the last that left before the caller's ACK. An heir cannot know the copies that its predecessor sent. Dating them by its heartbeat billed 30 s too much (harsh seed 294):
the owner had resumed after an outage, sent the 200 and died. A stalled holder broke it too, by sending a copy late. Each mend needed another field.

The second bills from 250 ms before the caller's first proof. It needs no history, and no fault can make it too long. It has a price. A call that is answered in the last 250 ms before its owner dies has no saved ACK,
so in an outage it loses the outage, in which it had no audio. The audit, which aims answers at faults, saw 38 such calls in two runs. Saving each ACK at once would close that window at a write for every call.

### What more seeds and real runs found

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

### Results

The simulation, with `-first 800000 -seeds 40000`, which adds 8,000 harsh seeds. Both commits were held to the final model, and no fix came from this range.

| | 816a05c | 2a4719e |
|---|---|---|
| Seeds that fail, of 48,000 | 813 | 2 |
| Bills over 1 s too long, of 247,000 | 1,343, by up to 42.2 s | 2, by 1.5 s |
| Bills over 1 s shorter than could be known | 165, by up to 40.1 s | 2, by 1.02 s |

The model gained allowances on the way, each for a case in the [known errors](../docs/reference/call-records.md#known-errors): a lost BYE or ACK, and an end that leaves between two faults.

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

### What only the full size showed

`harborline` billed two calls 2.5 and 4.1 s short after one machine loss. Their owners lived, and [put off](audio-before-the-claim.md#the-pace) telling each call that its end's address had moved.
The hang-up came first, and was dated by the last periodic report, as if there had been no fault. The wait is 60 ms in the simulation and up to a second with 2,000 calls, so no seed had hit it.
A call now hears of a move before any SIP message. It cannot yet if the lost server's calls have not been listed, which after a killed process takes some 40 ms.
