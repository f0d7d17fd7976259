# A call that is answered in good time, in a short outage, is cancelled as unanswered if its ring time would have ended in that outage

**Fixed.**

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** as the outage ends the caller gets 480, and the phone, whose user has picked up, gets CANCEL and BYE. The record says `no_answer`.

**Cause:** Owner.Resume (internal/server/owner/outages.go) gives each call the event Resumed before the messages that were kept. That step runs the timers, and faults.resumed (internal/call/faults.go) prolongs many of them but not the hunt's Branch.Until. So Tree.ringsOut (internal/call/hunt/hunt.go) ends the hunt before the 200, which came earlier, is read.

**Fix.** A ring time does not end while a callee's 200 from a fault may be on its way. That holds for takeovers and cuts too.

**Test.** `TestAnswerInAnOutageComesBeforeTheEndOfItsRingTime`, and [the script](../../test/repro/history-answer-in-outage-taken-for-no-answer).

**Cost.** A phone whose ring time ends in or just after a fault rings until it has said again that it rings, which takes 1.1 s, and at most for 4.5 s.
