# A record took its times from the step's clock

**Fixed.**

**Found by** a model that read the past bugs in bills for their common cause.

**How it showed.** An INVITE that waited 3 s for its step had a `started_at` 3 s late. A 481 that waited 10 s added 10 s to `doubt_ms`. A 491 that stood in for a caller's ACK was dated in the same way.

**Cause.** The step's clock and a message's arrival were both a `time.Time`, and either could be passed for the other.

**Fix.** `wiretime.Time` is made only as an arrival or as a departure. A call's start and end, a leg's leaving, a caller's acknowledgement and a 481 take nothing else. A departure that ends a call or a leg is corrected by the next step, which knows when the messages left.

**Transfers, shares and waits** were early by their step's save, or late by a message's wait for its step. They now enter the record through `step.date`, which takes only such a time. A wait ends when the agent's 200 or the caller's BYE arrived. The rest are departures, and so is a consultation's end. If the save waited through an outage, they count from when that began, since nobody talked in it.

A call that we ended while it awaited a transfer was left out of the correction, and was billed short by the save with no doubt. A story shows that with 1.1 s. The carrier's bill that was once 1.1 s short fits it, but I did not have that run's history.

**What is left.** A departure keeps its step's time if the owner is lost before the next save. Inside package `liveness`, a heard packet's time is still a plain one.

**Tests.** `TestCallStartsWhenItsInviteArrives` and `TestDoubtEndsWhenThe481Arrives`. The 491 has no test of its own. For the rest: `TestATransferIsDatedFromWhenItsSaveWasDone`, `TestACallThatWeEndWhileItAwaitsATransferLastsUntilOurBye`, `TestAWaitEndsWhenTheAgentsAnswerArrives` and `internal/call/departures_test.go`.
