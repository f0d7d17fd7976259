# A drain of a fixed address lost a call whose phone had a re-INVITE under way

**Found by** a model that ran unseen seeds of the simulation, in harsh seed 31209197.

**How it showed.** A phone's re-INVITE had been lost through an outage, and its next copy was 16 s away. Its server was then drained. The phone gave 491 to each re-INVITE that would have moved it, sent its last copy to an address that had just gone, and hung up.

**Cause.** After each 491 the server waited up to 4 s, as for a glare, and the address left after 4 s whatever had come of that.

**Fix.** A re-INVITE to an end whose address is leaving is urgent. It is repeated at once, and after the fourth 491 the dialog is replaced. A 491 also counts as an open INVITE, for which a move waits.

**Test.** `TestDrainOfAFixedAddressDoesNotStrandAnEndsUnseenReinvite`.

**Cost.** Such a drain can take 2 s longer.

**On floating addresses too.** In harsh seed 61060049 an address went home in the very millisecond of such a copy, and the answer to the last one was lost. For 32 s after an outage, a move now waits for a 491's end on UDP as well.
