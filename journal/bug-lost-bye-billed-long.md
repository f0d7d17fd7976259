# A silent end is billed for the time in which the network lost its BYE

**Open.**

**Found by** a model that checked the arguments behind [the known errors](../docs/call-records.md#known-errors) and had not written them.

**How it shows.** A phone on UDP holds its call and hangs up. The network loses two copies of its BYE, and no server has a fault. The bill is 1.5 s too long, and the record has no doubt. Three lost copies make that 3.5 s.

**Cause.** The third copy is the same datagram as the first copy of a later hang-up.

**Why it is no limit.** That holds only for a server that answers at once. One that leaves the BYE unanswered can tell from the gaps to the next copies which one it had, and ours does so after a fault of its own.
To do so for every silent end would delay the answer to each such BYE by 1.5 s. So the error is a trade-off, and so is that of [a stall too short for a keep-alive](stalled-connections.md#what-it-costs-in-precision).

**Test.** `TestASilentEndIsNotBilledForTheLostCopiesOfItsBye`, with the tag `open`.
