# A TCP gateway's call was sent to the trunk's host

**Found by** a model that tested phones and carriers on TCP and TLS and had written none of the code.

**How it showed.** After a gateway had closed its idle connection, our BYE and a takeover's re-INVITE went to the trunk's host, whose 481 ended the call.

**Cause.** The dialog's next hop was followed only on UDP. A failed connection fell back on the trunk's first host.

**Fix.** A new connection goes to the next hop. If that fails, the first connection is tried, and the trunk's host only if the dialog passed through one. A next hop on another machine is used from the start. A call on TLS follows only a hop that asks for TLS.

**Test.** `TestAGatewayThatClosedItsConnectionIsCalledAtItsContact` and `TestRequestsGoToTheGatewayBehindAProxy`. The script is `test/repro/trunks-tcp-gateways-call-sent-to-other-host`.

**Cost.** A carrier whose Contact names another public address, which drops our connection attempts, gets the first request of a dialog 4 s late.
