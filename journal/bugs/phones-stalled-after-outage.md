# After an outage, an heir left connections stalled, and a second heir reset them

**Found by** the audit, seed 902, which a model ran to look for an older finding.

**How it showed.** The store was down for 42 s and an address's holder was fenced in it. The heir froze 16 s later. The next heir reset two phones' connections for a `gap`. A third phone's REGISTERs went unanswered for 86 s, until it was called.

**Cause.** All three phones' kernels were backing off. An heir allows a peer as long as its mark is old, but the first heir had renewed the marks, so the second allowed only 10 s.
For the third phone the cause is inferred from the times, since no packets were captured: the lost holder had marked bytes that it could not acknowledge, and an heir's probes lie outside the window, so they acknowledge nothing.

**Fix.** A mark says for how long nothing has been read, and the wait for a gap goes by that. After an outage an heir sends a line end on each connection, which acknowledges all that the mark has.

**Test.** `TestAPhoneThatBacksOffIsNotTakenForAGapByASecondHeir` and `TestAnHeirAcknowledgesWhatCameInAnOutageWithoutBeingAsked`.

**Cost.** Two more fields in a mark, and one write for each connection after an outage. A true gap, which takes a server without the kernel's gate, is found later by as long as the phone had been quiet.

**What is left.** Bytes that no server has must come from the phone again. That has [its own entry](phone-unheard-after-outage.md).
