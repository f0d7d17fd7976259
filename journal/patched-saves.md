# A save sends what has changed

## The problem

Between sites a call cost the ledger 17 KB. The leader sends that to four followers, so a link of 120 MB/s stops at 1,800 set-ups a second, and 5,000 need 6 KB. After a site's loss, the repairs' saves held up new calls for seconds, and the last claim took 2.9 s.

## The count

A build that wrote down each request, each answer and the reason for each save ran `sites-fixed` and `sites-quarter`, cut down to 4 servers and 600 calls on four cores. The first server's calls and 5% of the others had audio.

| Before, in bytes | To the ledger | Back |
|---|---|---|
| A save | 1,955: the value 1,510, the anchors 320, the summary 140 | 12 |
| The same, once its batch is compressed | 1,750 in plain use, and 1,250 in a takeover | |
| A record | 330 | |
| A listed call | | 520 |
| A claim | 45 | 1,380 |
| A phone at an inherited address | | 320 to 380 |
| Notes | None in these scenarios | |

**Two thirds of the saves are sealed**, since one end has SRTP, so compressing the log gained only 11 to 24%.

**A call of two minutes makes 17 saves, not five.** Over half of them hold up nothing. The commonest is the position of an end's SRTP, about every 5 s. Then come a carrier's pauses, a source that has settled, and holds.

| A hit call's saves | With fixed addresses | With floating ones |
|---|---|---|
| It has a new owner | One after the re-INVITE's answer. The ACK waits for it in 4 of 10 calls. One more has the new anchor's source. | One |
| Its owner lives | One for the fault, one before the re-INVITE if probes have used CSeqs since the last, and one after the answer | One or two |

**My first guess was wrong.** I meant to take the value out of the claim. But neither a list nor a claim's request has it. It crosses once, in the answer, and an heir needs it.

## The options

These are the means of all the saves of one run, in one process. The fixed dictionaries were six calls of another run.

| | Value, anchors and summary, in bytes | µs for a save |
|---|---|---|
| As they are | 1,465, 230, 127 | |
| s2 before the seal | 972, 188, 130 | 3 |
| s2 with a fixed dictionary | 772, 159, 113 | 7 |
| zstd | 908, 197, 133 | 26 to 32 |
| zstd with a fixed dictionary | 679, 158, 111 | 42 to 47 |
| s2 with the last save as its dictionary | 261, 36, 30 | 18 to 19 |
| s2 with the last whole save as its dictionary | 446, 76, 48 | 17 |
| **`codec.Diff` with the last save** | 337, 34, 27 | 7, and 2 to apply it |

No compression of one value reaches 6 KB a call. A difference from the last save does, and s2's is the smallest. It lost for two reasons.

- It allocates a table of 32 KB for each dictionary, which is three for each save. A whole call allocates 80 KB.
- It matches parts of strings. An end chooses some of what is stored beside the other end's key, so the length of a sealed value would confirm a guess at that key one character at a time, as in CRIME. `codec.Diff` copies only whole CBOR items.

**The ledger applies a patch to a plain part**, and so keeps the call whole. It cannot read a sealed part. That is a chain of sealed patches, and the ledger is only told to add one. Sealing the keys alone would need no chain, but one forgotten field would then put a key on the disks.

A longer chain makes saves smaller and claims larger. For sealed values of 1,492 bytes:

| The chain's limit beside the value | A save | What a claim reads |
|---|---|---|
| Always whole | 1,418 | 1,301 |
| 125% | 654 | 1,504 |
| **150%** | 573 | 1,641 |
| 200% | 501 | 2,142 |
| 300% | 447 | 2,800 |

A patch needs the serial of its base, so it cannot apply to another version. A save that supersedes one in flight does not know its base, and is whole. Those are 0.3% of saves, and were 6% on starved cores.

**Fewer saves were not built.** A repaired call's saves each have evidence for its bill, or a CSeq that an heir could not guess. After the patches, three of them are about the size of one before.

## What the patches gain

The commit and its parent ran in turn, with fixed addresses and three new seeds.

| | Before | After |
|---|---|---|
| A save, in bytes | 2,046, 2,027, 2,072 | 598, 607, 620 |
| The log while 650 calls begin and 2,500 phones register, in MB | 9.1, 8.7, 9.0 | 4.1, 4.1, 4.2 |
| The log in the 8 s around the loss, in MB | 6.2, 5.9, 6.3 | 2.6, 2.6, 2.7 |
| The log in 20 s of plain use, in MB, from one longer run | 2.5 | 0.8 |
| A claim's answer for each call, in bytes | 1,375, 1,367, 1,423 | 1,376, 1,424, 1,459 |
| `bench/calls` on 3 cores: CPU for a call at 600 a second, in ms | 4.02, 3.83, 3.73 | 3.97, 3.83, 4.08 |
| Its median set-up at 50 a second, in ms | 23, 19, 23 | 18, 21, 11 |
| Its p99 there, in ms | 64, 41, 51 | 66, 48, 62 |

No lab run lost a call or had a false takeover. On both builds, 19 to 38 of the 500 probe calls after the loss got no response, which fails the judge. I did not trace them.
The CPU is the same within the noise. The p99 is higher in all three pairs, by 2 to 11 ms, but each rests on three calls of 300.

On 60 machines the steady log fell from 9.3 to 2.9 MB/s. At 4,400 offered set-ups a second it was 15 MB/s and a save took 180 ms, so [the ledger is no longer the limit](where-the-time-goes.md). That build had the wider window too.

The owner now keeps each call's last anchors and summary, which is about 600 bytes. The costs of a patch are in the first table.

## From the list to the last claim

| What the claims waited for | Evidence | Change |
|---|---|---|
| A call whose audio needs no re-INVITE waited 40 ms, and then for a round of questions. | The last bid came 39 to 44 ms after the last holder's answer. | It goes with that answer. It waits the first 40 ms only if an address moves. |
| Each answer made a write. | 180 writes for a survivor of 18 servers, on the virtual clock | At most one write in 5 ms, which makes 5 |
| The heirs of dead fixed addresses read all their bindings 100 ms after taking them. | Over twice the bytes of the claims' answers. On 60 machines the leader sent 70 MB in that second, for 11,700 calls. | They are read after 5 s, a page each 250 ms. |
| A holder went through all its connections for each round of questions. | 8 to 11% of three survivors' samples in the first 2 s | It keeps a set of those that may owe a call's message. Only the first search is long. |
| The leader's answers grew by appending. | A list of 720 calls allocated 2.8 MB, and page faults took 29% of the leader's time. | They are written in room that is kept: 1.5 MB. |

The barrier is the same: no call is claimed before each holder's word. The first three changes ran in turn with their parent. The last three need thousands of phones on a server, and their gain in time has not been measured.

| | Before | After |
|---|---|---|
| Fixed: from the last list to the last claim, in ms | 138, 119, 128 | 77, 99, 75 |
| Fixed: writes of claims | 36, 37, 34 | 4, 7, 5 |
| Floating: from the last list to the last claim, in ms | 282, 290, 231 | 303, 350, 341 |
| The same with three more seeds, while the machine's other cores were busy | 544, 658, 487 | 449, 313, 275 |
| In those, from the last holder's answer to the last bid, in ms | 110, 239, 103 | 13, 0, 9 |

The floor is one write, which takes 52 ms there. **With floating addresses the two series disagree**, since the time that connections take to be adopted varies by more than the change gains. Other tests of mine shared the first one's cores.
One of its runs ended with a call whose record was not yet written, after the 3 s to which I had cut the settling.

## What stands in the way

- **With floating addresses, the barrier.** A holder answers once it has adopted the address's connections and their phones have acknowledged what they were owed. That took 140 to 370 ms after the list, and is nearly all of the wait.
  In `sites-quarter`, with all the speed work, the lists came after 497 to 576 ms and **the last claim after 1.5 to 2.3 s, where it was 1.6**. Those runs were not traced. On the earlier build, calls' connections had been adopted 580 to 850 ms after that scenario's loss.
- **The values' bytes.** At full size the answers are 19 MB from one leader, or 160 ms at 120 MB/s. An heir could fetch them from the nearest member while its claim is written. That was not built, since the leader's processor was the limit on 60 machines, and not its link.
- **Fresh pages.** Decoding and adopting took a survivor's loop 120 to 240 ms, and about half of the call store's samples were page faults.
