# The lamps of a lost subnet stood still for an hour

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/sites-subnet-loss-stops-lamps-for-an-hour`.

**How it showed.** With a subnet for each site, a lost site's phones kept their lamps as they were for up to an hour.

**Cause.** Nobody can send from such an address, and only a fixed one had subscriptions of a minute.

**Fix.** So has any address that some server cannot draw.

**Test.** `TestASubscriptionIsShortAtAnAddressThatOnlySomeServersCanHold`.

**Cost.** Such lamps are refreshed each minute, as at fixed addresses.
