# A socket that failed to open was never tried again

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-socket-never-reopened`.

**How it showed.** An heir that had no file descriptor for one second never served SIP on the address that it inherited, and `status` showed nothing.

**Cause.** `incarnation.Hold` logged the errors of the transport and the relay, and the address already counted as held.

**Fix.** It falls to the rule in [bug-fence-unannounced-address.md](fence-unannounced-address.md). The step is tried again every 100 ms. A TCP listener that cannot be bound counts as a fault too. So does an anchor that cannot be opened for want of sockets: its owner now asks again, where it used to give the anchor up.

**Test.** `TestAnHeirThatDoesNotServeAnAddressGivesItUp` and `TestAnAnchorThatFindsNoSocketIsAskedForAgain`. In the script all phones register and call. With the sockets engine and no descriptors for 5 s, the worst silence was 1,281 ms.

**Cost.** None on the path of a call.

**What failed, or is left.** In `loopback` mode the TCP listener does not count, since a frozen last holder keeps that port from every heir.

## The script still failed four runs in seven

The sockets were no longer the cause. When the lost server had led a log, the heir had to vote, and opened its vote file for that. For want of a descriptor it took its disk for broken, and started its member again.
A member that starts needs a majority to vouch for its disk, and only one other was left. So the store had no majority until the lost server returned.

The vote file now stays open. `TestAVoteNeedsNoFreeDescriptor` shows it. A member whose log needs a new file in such a moment still stops.
