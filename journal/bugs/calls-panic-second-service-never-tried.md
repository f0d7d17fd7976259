# A panic group never tried its second emergency number

**Found by** a model that tested the fixes of emergency calls and had written none of them. `test/repro/calls-panic-second-service-never-tried` shows it.

**How it showed.** An inner group had 911 and then 112. When 911 rang past the outer group's ring time and then failed, the caller got 480. A group with 112 as its `no_answer` never called it while 911 rang.

**Cause.** Both came from [keeping an emergency call past its ring time](calls-panic-button-cancelled-in-queue.md). The outer ring time that had been held up ran out before the inner group could move. And the rule that keeps voicemail from taking a caller out of the service's queue barred every `no_answer`.

**Fix.** A branch that closes has its parent move first. A `no_answer` that is an emergency number is tried beside the first service.

**Test.** `TestInnerGroupGoesOnWhenItsEmergencyServiceFailsLate` and `TestGroupGoesOnToASecondServiceBesideOneThatNeverAnswers`.

**Cost.** Two services may ring for one call. The second is called only once the first has failed or rung for 45 s, however short the ring time is.
A `no_answer` that repeats the member's number rings that service twice. One that reaches a service only through a forward or a group was [fixed later](calls-emergency-call-meets-limits.md).
