# A URI on TCP or TLS was not looked up by SRV

**Found by** a model that tried a tester's lead.

**How it showed.** A gateway's Contact had `transport=tcp`, no port, and a name with only SRV records. It got no ACK. A forward to such a URI reached nobody.

**Cause.** A call asked for a name without its transport, so the resolver read the SRV records for UDP. To avoid those, the call added the usual port on TCP and TLS, which leaves only A records.

**Fix.** A call asks for a `sip.Host`, which has the transport. A port is added only where the name has no SRV record, as for a trunk's `host` (RFC 3263 §4.2).

**Test.** `TestAGatewayIsLookedUpForItsTransportAndWithNoPortButItsOwn` and `TestAURIOnTLSIsGivenOurTLSPort`. Both fail if the usual port is added again. The script is `test/repro/trunks-uri-on-tcp-skips-srv`.

**Cost.** One more query for such a name. At first [the lookup failed with that query](trunks-forward-on-tcp-fails-without-srv-answer.md). A stored call has a new field, which earlier releases ignore. A call that passes between releases may look its gateway up once more.
