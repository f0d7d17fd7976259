# A held end with SRTP has no music while its call's claim waits

**Found by** a model that tested the latest fixes and had written none of them. It shows at 2ee7bed too.

**How it shows.** An end that has had four SSRCs is on hold when its server is lost, and the claim waits 1 s for the other end. The music stops for 1.06 s, against 0.12 s without the wait. That is within P1, but the manual says that a slow claim does not hold up the audio.

**Cause.** An heir's music has timestamps of its own, so it [needs the other lane](history-srtp-music-steps-back.md). A holder that only played music has left [spare indexes](phones-srtp-silent-while-claim-waits.md) on one lane alone.

**What was tried.** An owner that grants both lanes whenever one is asked for passed this bug's test. It was not kept. Each such grant moves an idle lane 4,096 indexes on, and an end that misses eight of them cannot tell its rollover counter and hears nothing. Nothing yet shows that this cannot happen.
Music on the same lane would bring its step back again, unless the call stored the music's timestamps.

**Fix.** A holder now sends [one stream](../one-stream.md), which leaves the other lane free for its heir's reserve.

**Test.** `TestAnHeirSendsAtOnceUnderAnotherSSRCBeforeItsCallIsClaimed`. In `test/repro/phones-srtp-music-waits-for-claim` the music now stops for 0.03 s.
