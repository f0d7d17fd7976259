# A server announced an address long before it held it

**Found by.** The lab's `majority-loss` on seed 88389, on four cores. The last release shows it too.

**How it showed.** As the store came back, servers sent one ARP packet each for addresses that they came to hold over a second later, or never. The judge counts those as actions without a lease.

**Cause.** An heir [announces early](../announcing-early.md), as soon as the holder's lease has run out. After an outage the writes that should follow at once are slow, and the survivors' views differ.

**Fix.** A server makes no early announcement in its first 4.5 s, or that soon after an outage.

**Test.** `TestNoAddressIsAnnouncedAheadOfItsWriteJustAfterAStartOrAnOutage`. Three runs of three had such packets after the outage before the change, and none of three after it.

**Cost.** A takeover in those seconds loses the early announcement's gain, of about 20 ms.

**What is left.** One of the later runs had such packets just as a partition began, probably because it held up the fence that should have followed. A server cannot foresee that, so only giving up early announcements would end it.
