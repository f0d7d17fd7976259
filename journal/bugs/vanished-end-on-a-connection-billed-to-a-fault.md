# A silent end that vanishes can be billed until a later fault

**Fixed for a phone whose connection outlives the fault, and for an end that never connects again. Otherwise the record now says how unsure it is: see [the design](../bills-from-evidence.md). An end on a connection that answers OPTIONS is also found gone within a second.**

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

`TestSilentEndOnAConnectionThatVanishesBeforeAFaultIsBilledRightOrWithADoubt` plays it. In the simulation no connection outlives a crash.
