# The first server to recover from a shared fault gets every address

**Found by.** A model that tested fencing, takeover and the moving of addresses, and had written none of it.

**How it showed.** Six servers lost their carrier, or their BGP sessions, together. One was back a moment before the rest, and 15 s later it held all 12 addresses.

**Cause.** `health.Serving` counts a fault's second from its start, though no server could relieve it then. So each gives all its addresses up as soon as one is fit, and then rests for 20 s. Nothing bounds what that one is given.

It is open.

**Test.** `test/repro/fence-shared-fault-piles-addresses`.
