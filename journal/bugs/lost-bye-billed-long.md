# A silent end was billed for the time in which the network lost its BYE

**Found by** a model that checked the arguments behind [the known errors](../../docs/reference/call-records.md#known-errors) and had not written them.

**How it showed.** A phone on UDP holds its call and hangs up. The network loses two copies of its BYE, and no server has a fault. The bill was 1.5 s too long, and the record had no doubt. Three lost copies made that 3.5 s.

**Cause.** The third copy is the same datagram as the first copy of a later hang-up. Only a server that leaves it unanswered can tell them apart, by the gap to the next.

## Options

| Option | |
|---|---|
| Answer at once, with a doubt back to the end's last sign | Rejected on paper. Every held call would have up to 30 s of doubt, and the bill would stay wrong. |
| Probe silent ends each second | Rejected on paper, as it was [for connections](../bills-from-evidence.md). |
| The BYE's `Timestamp` | Rejected on paper. It is optional, and its clock is the end's own. |
| Draw three copies, as after a fault of ours | Rejected on paper. Each such BYE would wait 1.5 s. One gap misleads only if two copies are lost and the network also repeats the third at just that distance. |
| Spare ends that never sent audio | Rejected. Their bills would stay wrong. |
| **Draw one copy, unless other evidence settles it** | Chosen. It costs 0.5 s and one more datagram, and the other leg's bill is saved apart from the record. |

Nothing is drawn from an end whose audio flows, or that gave a sign in the last 1.4 s: its ACK, a request such as a REFER, or a packet. Its anchor is asked meanwhile, so an RTCP BYE ends the wait too.
The calls of `bench/calls` are shorter than that. The other end is cleared at once in any case.

| Copies lost | Error before | Error now | Doubt now |
|---|---|---|---|
| 1 | 0.5 s | under 0.1 s | 0 |
| 2 | 1.5 s | under 0.1 s | 1.5 s |
| 3 | 3.5 s | under 0.1 s | back to its last sign |

From the fourth copy on every gap is 4 s, so the bill takes it for the fourth and states the doubt. An end that never repeats its BYE gets its 200 after 4.2 s, and is billed to the arrival, with a doubt.
One whose T1 is 2 s sends just what a usual end sends after two losses, and is billed 1.5 s short, where it was right before. At first that record had no doubt, which made it a wrong answer. Both now state 1.5 s.

## What I got wrong

I first decided at the BYE's arrival whether it was in doubt, and kept that. `TestNeitherOrderNorCopiesChangeABill` failed at its seed 3. It is now a function of the evidence.

I took it that every copy reaches the call. In 16 of 600 drain seeds none did: after an attended transfer the owner is looked up for each, and the look-up dropped them as repeats.

**Tests.** `internal/sim/lostbye_test.go`.
