# A ringing call's record waits as long again as the outage

**Who found it.** CI, in `TestDisksOfFormat1OpenWholeAfterACrash`. The model that traced it had not written the change that exposed it.

**How it showed.** A cluster was started on disks that had crashed four days before. Two of its 219 records had not come after two minutes. Both calls had been ringing.

**The cause.** A cancelled callee's final response is awaited for 4.5 s, and for as long again as it was out of touch, since a connection backs off. That had no bound, so here it was four days. It came to light when every invited callee began to be awaited.
The wait also began anew in each step of a cut. A server whose ends have all gone cannot tell that from a cut, so such a record waited for 10 minutes.

**A wrong guess.** I first blamed the cut alone, and only for callees that had never responded. That case was real, but the test failed as before. Printing each leg's deadline showed the four days.

**The fix.** A fault that outlasts the longest cut adds nothing to the wait. A fault that is not over is waited out for 32 s, which is how long an answer lasts without our ACK. The leg then has a doubt.

**The cost.** A callee that we give up during a cut of over 32 s has a doubt on its leg, where its response after the cut could have ended that.

**The tests.** `TestRecordOfACallThatRangAsTheClusterStoppedForHoursComesSoon` and `TestRecordDoesNotWaitOutACutForACalleeThatNeverResponded` in internal/call both failed without the fix.
