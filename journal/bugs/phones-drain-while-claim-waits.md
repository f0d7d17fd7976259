# A drain silenced a call whose claim still waited

**Found by** a model that tried a longer [wait for the claim](old-request-follows-the-claim.md). That wait caused this bug.

**How it showed.** A server was killed, and its heir drained 0.2 s later, while a call's claim waited for an end on TCP. The drain left gaps of 0.15 to 0.28 s.

**Cause.** A call's owner orders its anchors at an address's new holder, and the call had none. Its audio came back only when some survivor listed the lost server's calls again.

**Fix.** The survivor that waits to claim a call reopens its audio whenever one of its addresses has a new holder.

**Test.** `TestAWaitingCallsAudioFollowsItsAddress`. With the fix, `test/repro/phones-drain-while-claim-waits` measured 0.02 to 0.04 s in four runs.

**What is left.** An end with SRTP that has had four SSRCs needs a grant at the new holder, and so waits for the claim after such a second move.

**Cost.** None in speed, availability or format.
