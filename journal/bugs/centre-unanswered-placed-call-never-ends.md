# A placed call that its phone does not take never ends and has no record, if that phone has a mailbox or forwards to a menu, room or queue

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** After 100 s all these calls are live, with no leg and no record. They never end. The room has a party that does not exist, so its lock outlasts its last real one. The queue has a caller that does not exist, and rings an agent for it.

**Cause.** internal/call/placed.go placed hunts for routing.Devices, but the hunt still follows routing.Fallback and a 302. internal/call/dial.go answerBy then starts a script for the stand-in. No anchor reports the end of its prompt, and it is never answered, so no limit applies.

**Fix.** The first hunt of a placed call rings only the phone's own devices. It follows no forward, mailbox or 302. Such a call that the last release has left behind ends at its next step.

**Test.** `TestAPlacedCallRingsOnlyItsPhone`. [The script](../../test/repro/centre-unanswered-placed-call-never-ends) has the steps.

**Cost.** A phone that is off and forwards to a mobile can no longer place calls through the API.
