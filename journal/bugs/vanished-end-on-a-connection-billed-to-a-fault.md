# A silent end that vanishes can be billed until a later fault

**Fixed.** See [the last section](#the-shorter-bill).

**Found by** a model that went through the narrowed promises.

**How it shows.** A phone on TCP holds a call and loses its power. Before its next probe, up to 30 s later, its server crashes. The call was billed until the crash.

**Cause.** An end that is in touch is presumed to be there until a fault, since it has sent no BYE. For an end on UDP [that is tested](bills-in-a-run-of-faults.md): it would still repeat a BYE that it had sent in the fault.
No end on a connection was tested so.

**Fix.** An heir adopts the connection, and a phone's TCP repeats a BYE just as well. So the same test now holds for a phone that has neither lost nor changed its flow since it was last in touch.
If it says nothing, or knows no dialog and sends no BYE, it is billed to its last sign.
An end that had hung up in the fault would also find its connection dead and make another. So one that has answered on none for 32 s after the fault is billed to its last sign too.

**Test.** `TestSilentEndThatNeverConnectsAgainIsNotBilledUntilALaterFault`, which was the open bug's test. `TestSilentEndThatWentWithoutAByeOnItsConnectionIsNotBilledUntilALaterFault`. `TestSilentEndWhoseConnectionDiesInAFaultIsBilledUntilThat` keeps the other side.

**Cost.** Such a record comes 8.5 s later. A stored leg has one more optional field. A silent phone that stays in its call through a fault, but never notices its dead connection, is billed up to 30 s shorter than before.

## What is open

This section is as it stood before `doubt_ms`.

The bill is still too long if the end has forgotten the call and is reached on a new connection, if it is a carrier on TCP or TLS that can still be reached, if the fault takes its fixed address, or if it lasts over 23 s.
A BYE that was sent in the fault then dies, so the cluster gets the same from an end that vanished before the fault and from one that hung up in it. No rule can bill both within 1 s from the packets that there are. Neither way on was built:

- Drop the presumption. No bill is then too long, but every silent end whose BYE dies in a fault is billed up to 30 s short. That is far the commoner case, and the lab's and the simulation's judges fail it.
- Probe each silent end, and save its answer, every second. That is right in both cases, for a request and a write a second for each call on hold. An end that ignores OPTIONS, or accepts it for any dialog, would need a re-INVITE each second.

## Why no rule can close it

Take two runs in which a silent end answers a probe at 0 s, and a fault at 25 s takes the way by which its BYE would come. In the first it forgets the call at 1 s. In the second it hangs up at 25.1 s, and the BYE dies.
Between 0 and 25 s it sends nothing in either, and afterwards it gives 481 in both. So the survivors have the same packets and the same stored call, and must write the same bill for lengths that are 24 s apart.
The same holds for any two times between probes. Only a saved answer from every silent end at least every 2 s keeps the error within 1 s, which is the second way above.

`TestSilentEndOnAConnectionThatVanishesBeforeAFaultIsBilledToItsLastSign` plays it with a phone that answers OPTIONS. In the simulation no connection outlives a crash.

## Three ways that were tried later

A test had come to require the long bill, after frequent probes had been taken out for their cost. These figures are for the first 200 silent seeds, which have about 1,240 bills.

| Way | Over 1 s too long | Too short | Outcome |
|---|---|---|---|
| As it was | 42 | 264 | |
| [Bill a silent end to its last sign](../../experiments/shorter-bills/README.md) unless its BYE came | 0 | 309 | Not taken. A phone that hangs up on hold in a crash then has a short bill where it had a right one. Three fault tests and the test of old stored calls fail, and the judges of the simulation, the lab and the audit would each need a new excuse. |
| OPTIONS every 0.7 s to every silent phone | 4 | 115 | Not taken. On UDP a 481 overtakes a BYE whose first copies were lost, and an heir lacks the unsaved answers. Five fault tests fail. |
| The same, only on a connection or a fixed address | 38 | 177 | Taken. In 1,400 fresh seeds, long bills fell from 292 to 168, and short ones from 1,907 to 1,426. |

The probes cost 0.1 to 0.2 of a core for 1,000 held calls when they were first tried. I did not measure that again.

The bill was then still too long, within its doubt, for a carrier, for a phone that takes no OPTIONS, and for a phone on UDP before an outage of over 23 s.

## The shorter bill

The patch above dropped the presumption for every silent end, even for one that was being asked each 0.7 s. That caused most of its failures.
A leg now stores which kind it was when it was last in touch, in `Silence`, at level 3.

| The end | No BYE follows the fault |
|---|---|
| answers a pulse | It is billed until the fault, since a pulse would have found it gone. An heir used to bill such an end only until it began to hold (silent seed 95000092). |
| is silent without one, or has just refused one | It is billed until its last sign, and each sign is saved. |

Three things went wrong on the way.

| What failed | Change |
|---|---|
| Silent seeds 137, 138 and 391 were 3 to 7 s short. A last copy of the BYE came just after the record. | The record waits for one even after a long outage. |
| Silent seed 424 was billed until its 481, because a fault came while the bill was open. | A 481 from an end in touch ends the presumption. |
| Two stories in which the owner dies as our BYE reaches a holder were 0.7 and 1.5 s short. | The holder gets OPTIONS first, and its answer is saved. Both stories are unchanged. |

The simulation's judge no longer allows a vanished end to be billed until a later fault or move. It also no longer demands a bill until the fault for the twin of such an end: one that is silent, can have no pulse, and whose BYE no surviving server read. The proof above shows that no system meets both demands. The judges of the lab and the audit are unchanged. That allowance [has since been removed](silent-end-without-a-pulse-billed-short.md).

**Cost.** A carrier that holds, or a phone without a pulse, is billed up to 30 s short if it hangs up in a fault that loses every copy of its BYE. A held call has one more save every 30 s. Our BYE to such an end leaves a round trip and a save later, or 0.3 s later if it ignores OPTIONS.

**What is left.** An end counts as silent only 5 to 10 s after it mutes, and never if it has sent no audio at all. One that stops answering its pulse is noticed after up to 2 s. Below level 3 an heir does not get `Silence`, and bills as before.

**Tests.** `TestSilentEndWithoutAPulseThatVanishesIsNotBilledUntilALaterFault` and `TestSilentEndWithAPulseThatVanishesInAFaultIsBilledUntilThat`.
