# A forward on TCP got 480 when DNS failed the query for SRV

**Found by** a model that tested the latest fixes and had written none of them. [The lookup by SRV](trunks-uri-on-tcp-skips-srv.md) had caused it.

**How it showed.** The forward's name was in `/etc/hosts`, and the name server was down.

**Cause.** A call used the trunks' rule, by which a failed SRV query ends the lookup. A trunk then keeps its last addresses, but a call has none.

**Fix.** On TCP and TLS a call uses the name's own address if SRV fails or takes over 1 s. A name without one still waits for SRV.

**Test.** `TestAURIOnAConnectionMakesDoWithoutSRV`. The script is `test/repro/trunks-forward-on-tcp-fails-without-srv-answer`.

**Cost.** Such a call waits 1 s while DNS is silent. While DNS is that slow, it may go to the name's own address instead of the SRV target.
