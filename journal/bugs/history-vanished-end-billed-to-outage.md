# An end that had gone without a BYE was billed until a later outage

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A muted end vanished, and 20 s later the store was down for 2 s. The bill was 20 s too long.

**Cause.** An end that is in touch is presumed to be there until a fault, because it has sent no BYE. That held even when it turned out to send nothing at all.

**Fix.** The presumption is dropped if the end is on UDP, the way to it is known, and it has said nothing by the time that its bill closes.

**Test.** `TestSilentEndThatWentWithoutAWordIsNotBilledUntilALaterOutage`. The script is `test/repro/history-vanished-end-billed-to-outage`.

**Cost.** A silent end that loses its power in the same fault is billed only to its last probe.

**What is left.** After a fault of over 32 s, or on a connection, an end that hung up properly may be just as silent, so the presumption stays. So it does if a proxy answers for the end.
Dropping it there would bill every such end up to 30 s short, to spare the rare one that vanished in the 30 s before the fault.
