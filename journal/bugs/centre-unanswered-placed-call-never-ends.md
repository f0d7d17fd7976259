# A placed call that its phone does not take never ends and has no record, if that phone has a mailbox or forwards to a menu, room or queue

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** After 100 s all these calls are live, with no leg and no record. They never end. The room has a party that does not exist, so its lock outlasts its last real one. The queue has a caller that does not exist, and rings an agent for it.

**Cause, as read in the code:** internal/call/placed.go placed hunts for routing.Devices, but the hunt still follows routing.Fallback and a 302. internal/call/dial.go answerBy then starts a script for the stand-in. No anchor reports the end of its prompt, and it is never answered, so no limit applies.

**Test.** [The script](../../test/repro/centre-unanswered-placed-call-never-ends) has the steps, and is expected to fail.
