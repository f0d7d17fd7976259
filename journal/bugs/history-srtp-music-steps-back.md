# An encrypted end's music stepped back under one SSRC

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** An end that had had four SSRCs was on hold when its holder was killed. Its music went on under the same SSRC with a random timestamp, 11 and 14 times in two runs. No real phone was tried.

**Cause.** An heir starts on the lane to which the end is not listening. It took the one with the later grant for the one in use, which is wrong after a change back to the other.

**Fix.** A sender reports the lane that it plays on, and the call stores that. Music also takes no [spare indexes](phones-srtp-silent-while-claim-waits.md) of that lane.
A first form reported it only at the relay's sweep, twice a second. That left 4 steps back in the script, which kills the holder 0.5 s after a hold.

**What is left.** The save follows within 250 ms, and an heir of a holder that is lost before it can still choose the same SSRC. Music that has no other spare lane waits for the claim.

**Test.** `TestAnHeirsStreamComesUnderAnotherSSRCThanTheLast`. With the fix, `test/repro/history-srtp-music-steps-back` showed no step back in two runs.

**Cost.** One report and one save for each change of stream at such an end. A report and a stored call each have a new field, which earlier releases ignore.
