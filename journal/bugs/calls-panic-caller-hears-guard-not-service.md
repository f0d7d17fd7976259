# A panic group's caller heard another member in place of the service

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** A guard's mobile sent early media a second before the service, and the caller went on hearing that. A guard's phone that merely rang silenced the service.

**Cause.** [An earlier fix](calls-emergency-queue-unheard-beside-dead-spare.md) let any callee be heard before the service had rung. No rule preferred the service.

**Fix.** The service's early media replaces any other member's, and their ringing does not stop it.

**Test.** `TestPanicGroupsCallerHearsTheServiceRatherThanAnotherMember`, `TestGroupInOrderGoesOnBesideAnEmergencyServiceThatNeverAnswers`, and `test/repro/calls-panic-caller-hears-guard-not-service`.

**Cost.** None.
