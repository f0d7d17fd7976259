# A server announced addresses that it did not hold, just as an outage ended

**Found by** the lab, in a cut-down `random-faults`, seed 5101.

**How it showed.** A majority was frozen for 2 s. In the millisecond in which a survivor's lease resumed, it announced seven addresses of the frozen servers, 130 ms before it held them. The lab counted that as acting without the right to.

**Cause.** An heir [announces ahead of its write](../announcing-early.md), but not just after an outage. The gate opens before the call loop hears that the outage is over, and a report that was read in between found the server neither just back nor shut.

**Fix.** An outage that the loop still believes in counts too.

**Test.** `TestNoAddressIsAnnouncedAheadOfItsWriteJustAfterAStartOrAnOutage`.

**Cost.** None.
