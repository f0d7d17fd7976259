# A phone that is local to the heir gets a re-INVITE, if one was under way at the fault

**Fixed.**

**Found by** the lab, in a run of 200 random faults at c6e706a.

**How it showed.** Three phones got a re-INVITE from an heir that already held their addresses. Their calls went on, and the lab counted the three as needless.

**Cause.** The trace shows that each had accepted a re-INVITE of the old owner within 65 ms of the fault. Two of the phones first answered the heir with 500.

The first guess was an open offer, which the heir would have to make again. But an heir forgets a stored re-INVITE and wants no other, and no hold or transfer was near. What is left is the session timer, which a tenth of the
scenario's phones have. A refresh is sent without a save, so the heir finds the timer still due and refreshes again. A scripted call that crashes at that moment gives the same messages, the two 500s included.

**Fix.** The heir holds a local phone's address, so it has kept the phone's 200, or gets its next copy. It therefore puts an overdue refresh off by 2 s. A 200 to the lost owner's re-INVITE restarts the timer from when the refresh fell due,
which is never later than the phone's own count. Without one, the refresh was never made, and the heir makes it. The judge is unchanged.

**Test.** `TestALocalPhonesRefreshThatTheLostOwnerMadeIsNotRepeated`. The run of 200 faults was not repeated, and its trace is gone, so that its three phones had the timer is inferred.
