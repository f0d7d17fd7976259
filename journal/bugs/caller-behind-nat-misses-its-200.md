# A caller that never had its 200 kept a carrier's leg up for over a minute

**Found by** a model that tested the fixes of calls with the history load, twice in 986 calls.

**How it showed.** A call rang for longer than the drain of its caller's fixed address would wait. The 200 left from another address, which the caller's NAT did not admit. The first address came back, the caller sent CANCEL there and got
200 for that, and no response to its INVITE. It then answered each re-INVITE with 491, and the callee's leg stayed up for 60 and for over 69 s.

**Cause.** A CANCEL did not show the call a way to its phone, as any other request does. And after 32 s a missing ACK was excused because it was in doubt, although nothing had ever shown that the caller had the answer.

**Fix.** A CANCEL moves a leg whose flow is a guess, and draws the final response again. A doubt excuses the ACK only of an end that has given another sign of having the answer.

**Test.** `TestCallerWhoseCancelShowsTheWayGetsTheResponseThatItMissed` and `TestCallerThatNeverHadIts200KeepsNoCalleeBeyond32Seconds`.

**Cost.** None. If the caller cannot be reached at all, the callee's leg still lasts the 32 s that RFC 3261 §13.3.1.4 gives an ACK.
