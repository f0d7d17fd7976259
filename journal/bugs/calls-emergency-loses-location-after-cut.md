# An emergency call lost a small location after a cut

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** After a cut of 3.7 s the service got the call without its location, and after one of 6 s it was rung twice. The INVITE had 1,065 bytes.

**Cause.** [The fix for fragments](emergency-invite-lost-as-fragments.md) took any silence of 4 s for their loss.

**Fix.** It is undone.

**Test.** `TestEmergencyCallKeepsItsLocationThroughACut`, and `test/repro/calls-emergency-loses-location-after-cut`.

**Cost.** None.
