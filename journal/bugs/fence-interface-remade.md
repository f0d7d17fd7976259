# Audio never returned after the interface was made again

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-interface-remade`.

**How it showed.** After the phones' interface was deleted and made again, SIP worked and every call of the server stayed silent.

**Cause.** The audio rings, the ARP socket and the ingress filter are bound to the interface's index once for each incarnation.

**Fix.** `address.WatchLink` ends the incarnation when its interface is gone or has another index. The others take over as after a stop, and the node waits for the interface before it joins again, where it used to exit.

**Test.** `TestTheInterfaceIsFollowed`. The script's worst silence was 140 ms, and 185 ms when the interface stayed away for 6 s.

**Cost.** Calls that ring on that server are dropped, as in any takeover.

**What failed, or is left.** Binding each socket again in place was rejected: a new incarnation does that for all of them by a path that every fence tests.
