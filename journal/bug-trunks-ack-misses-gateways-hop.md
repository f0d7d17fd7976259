# A gateway on TCP, or behind a provider's NAT, gets no ACK from a UDP trunk

**Found by** a model that tested calls and carriers and had written none of the code.

**How it showed.** A carrier's 200 had a Contact with `;transport=tcp`, or with an address in 100.64.0.0/10. ACK and BYE went by UDP to the TCP port, or to that address.

**Cause.** In `call/leg/hop.go`, `followDialog` keeps a UDP flow's transport whatever the hop asks for, and `scopeOf` lacks the shared space that `sip.ByVia` knows.

It is open.

**Test.** The script is `test/repro/trunks-ack-misses-gateways-hop`.
