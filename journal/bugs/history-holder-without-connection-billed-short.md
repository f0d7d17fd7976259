# A holding phone that hangs up as its connection dies can be billed short

**The bill is the same, and its record now says how unsure it is:** 22.5 s short with a doubt of 33.3 s. See [the design](../bills-from-evidence.md).

**Found by** a model that tested the fixes of calls and had written none of them.

**How it shows.** A phone on TCP holds a call for 22 s. Its only server loses power, and the phone hangs up 0.2 s later. It does not connect again for a minute. The bill is 22 s short.

**Cause.** An end that never connects again is [taken to have vanished](vanished-end-on-a-connection-billed-to-a-fault.md), and billed to its last sign.

**What was tried.** Both rules have been built. The earlier one billed this phone to the fault, and so billed one that had lost its power up to 32 s too long.
The cluster gets the same packets from both, so [no rule serves both](vanished-end-on-a-connection-billed-to-a-fault.md#why-no-rule-can-close-it). The present one stays, because time in doubt is not billed.

**Test.** `test/repro/history-holder-without-connection-billed-short`.
