# A silent end that vanishes can be billed until a later fault

**Found by** a model that went through the narrowed promises.

**How it shows.** A phone on TCP holds a call and loses its power. Before its next probe, up to 30 s later, its server crashes. The call is billed until the crash.
The same holds for an end on UDP if the fault lasts over 23 s, or takes its fixed address.

**Cause.** An end that is in touch is presumed to be there until a fault, since it has sent no BYE. For an end on UDP [that is now tested](bug-bills-in-a-run-of-faults.md): it would still repeat a BYE that it had sent in the fault.
A BYE on a connection dies with that, so the cluster gets the same from an end that vanished before the fault and from one that hung up in it.

**What was tried.** Nothing was built for these ends. No rule can bill both within 1 s from the packets that there are. There are two ways on:

- Drop the presumption. No bill is then too long, but every silent end whose BYE dies in a fault is billed up to 30 s short. That is far the commoner case, and the lab's and the simulation's judges fail it.
- Probe each silent end, and save its answer, every second. That is right in both cases, for a request and a write a second for each call on hold.

**Test.** `go test -tags open ./internal/sim -run TestSilentEndOnAConnectionThatVanishesIsNotBilledUntilALaterFault`.
