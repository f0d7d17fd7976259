# A vanished end was billed to its probe if a fault came just after that

**Found by** a model that tried 320 ways for a muted end to vanish, in the simulation.

**How it showed.** A silent phone on UDP forgot its call. Its next probe got 481, up to 30 s later, and a fault followed within 2 s. The call was billed until the probe.

**Cause.** The bill was still waiting for a BYE, so the fault made the end presumed to have stayed. That presumption was tested only if the fault had begun before the call ended.

**Fix.** It is tested in this case too. If no BYE comes after the fault, the end is billed to its last sign.

**Test.** `TestEndThatHasJustDeniedItsCallIsNotPresumedToHaveStayedUntilAFault`.

**Cost.** Such a record comes 8.5 s later. A stored leg has one more optional field.
