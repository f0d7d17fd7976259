# A busy server was replaced as hung

**Found by** a model that tested the system at its limits, and had written none of the code.

**How it showed.** With 0.85 of the processor time that they had used, and no fault, servers logged "a loop of the server hangs" 2 to 8 times. One or two were replaced, and 38 to 226 calls were lost.

**Cause.** The watchdog took one function that kept the loop for 3 s for a hang. The steps of all waiting calls were one function, however many there were, and [the inboxes had filled](stress-takeover-feeds-its-own-backlog.md).

**Fix.** The watchdog asks for progress. Each step that is carried out and each call that is adopted counts as some. A turn takes 256 calls at most, so a takeover's urgent work can come between turns.

The script, on six cores: no hang, no server replaced, and none of about 3,750 calls lost, in two runs of two.
All calls hang up together as it ends, and about 1,700 had no record yet 12 s later, while the servers were still short of time. We did not trace that, or wait for them.

**Tests.** `TestALongFunctionThatMakesProgressDoesNotHang` and `TestALateLoopEmptiesInboxesInTurnsOfBoundedLength`.
