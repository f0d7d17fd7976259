# A record took its times from the step's clock

**Fixed** for every message that arrives.

**Found by** a model that read the past bugs in bills for their common cause.

**How it showed.** An INVITE that waited 3 s for its step had a `started_at` 3 s late. A 481 that waited 10 s added 10 s to `doubt_ms`. A 491 that stood in for a caller's ACK was dated in the same way.

**Cause.** The step's clock and a message's arrival were both a `time.Time`, and either could be passed for the other.

**Fix.** `wiretime.Time` is made only as an arrival or as a departure. A call's start and end, a leg's leaving, a caller's acknowledgement and a 481 take nothing else. A departure that ends a call or a leg is corrected by the next step, which knows when the messages left.

**What is left.** A transfer's time, a script's share and a queue's wait are still the time of the step that began or ended them, so they are early by that step's save. They only divide a call whose own bounds are on the wire. Inside package `liveness`, a heard packet's time is still a plain one.

**Tests.** `TestCallStartsWhenItsInviteArrives` and `TestDoubtEndsWhenThe481Arrives`. The 491 has no test of its own.
