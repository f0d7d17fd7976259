# A drain to servers with fixed addresses silences calls

**Found by.** A model that tested fencing, takeover and the moving of addresses, and had written none of it.

**How it showed.** The last server in `arp` mode was drained beside two in `fixed` mode. The calls of its phones on TCP and behind NAT stayed silent. With all three in `fixed` mode the gap was 40 ms.

**Cause.** `View.Leaving` is true only for a fixed address. So the drain hands a floating one to a server that cannot draw it without first moving the ends' audio. The re-INVITEs then leave from another address.

It is open.

**Test.** `test/repro/fence-drain-to-fixed-silences-calls`.
