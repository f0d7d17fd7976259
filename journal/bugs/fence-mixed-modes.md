# A server in fixed mode inherited a floating address

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-mixed-modes`.

**How it showed.** In a cluster with both modes, a `fixed` server was named the heir of an `arp` address and did nothing to draw it. Its calls stayed silent.

**Cause.** A server's entry did not say its mode, so the plan dealt addresses to all alike.

**Fix.** The entry has the mode. An address goes to a server of its home's mode, else to any that moves addresses. If only `fixed` servers are left, the address counts as unreachable, so its calls move by re-INVITE, and it is passed on once a server can draw it.

**Test.** `TestAnAddressGoesToAServerThatCanDrawIt`. The script's worst silence was 188 ms, and a trial with only a `fixed` server left gave 223 ms.

**Cost.** The entry has the new field 61. A server of the last release has no mode, and is taken to draw any address.

**What failed, or is left.** Refusing the mixture was rejected, since a cluster changes its mode one server at a time.
