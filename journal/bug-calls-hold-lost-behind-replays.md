# A hold over TCP is lost behind a takeover's replays

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** A server was lost within 5 s of a call to a ring group of six, or of 16 digits. The hold that a TCP phone sent in the gap never got a response. Under load the same dropped an INFO for 14 s, and the response to a digit, which was then played twice.

**Cause.** A call's messages of the last 5 s are replayed oldest first, and the router keeps only 16 of them until the call is claimed.

It is open.

**Test.** `test/repro/calls-hold-lost-behind-replays`.
