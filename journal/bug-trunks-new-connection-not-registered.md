# A trunk on TCP does not register again when its connection is reset

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** The carrier was Kamailio with its stock NAT handling, which sends calls over the connection that registered. A firewall reset that connection, and the probes made a new one. Incoming calls then got 477 from Kamailio, while the trunk showed as registered. The next refresh is due after half of the interval, 5 minutes by default.

**Cause.** `sip/trunk` is not told that a connection has ended. It registers early only for a host that was judged down (`judge` in `hosts.go`).

It is open.

**Test.** The script is `test/repro/trunks-new-connection-not-registered`.
