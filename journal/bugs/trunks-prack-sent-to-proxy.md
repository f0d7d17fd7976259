# PRACK went to a proxy that was not in the dialog

**Found by** a model that tested phones and carriers on TCP and TLS and had written none of the code.

**How it showed.** The gateway behind the proxy never got its PRACK, and the call failed after its ringback.

**Cause.** The next hop was followed only after the 200.

**Fix.** Each request in an early dialog goes to that fork's next hop. CANCEL and the INVITE's own copies keep to the first flow. The ACK and BYE for a second fork's 200 go to its own address too, if that is an IP address on UDP.

**Test.** `TestRequestsGoToTheGatewayBehindAProxy` and `TestCancelFollowsItsInviteAndAnUnknownNameItsFlow`. The script is `test/repro/trunks-prack-sent-to-proxy`.

**Cost.** None known.
