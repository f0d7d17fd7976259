# A UDP trunk's ACK missed a gateway on TCP, or behind a provider's NAT

**Found by** a model that tested the latest fixes and had written none of them.

**How it showed.** ACK and BYE went by UDP to a TCP port, or to an address in 100.64.0.0/10.

**Cause.** A leg on UDP kept its transport whatever the next hop asked for, and the shared address space counted as public.

**Fix.** The leg opens a connection to such a hop, unless that is the very address and port which it already talks to. The shared space counts as private.

**Test.** `TestAUDPTrunksNextHopMayAskForTCPOrBeBehindANAT`. The script is `test/repro/trunks-ack-misses-gateways-hop`.

**Cost.** None.
