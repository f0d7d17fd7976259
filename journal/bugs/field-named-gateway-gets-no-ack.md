# A gateway that gave a host name in its Contact got no ACK or BYE

**Found by** a model that tested inputs known from other phone servers and had written none of the code.

**How it showed.** The requests went to the trunk's proxy, which had not stayed in the dialog. Its 481 to a takeover's re-INVITE ended the call.

**Cause.** Only an IP address counted as a next hop.

**Fix.** A name in the first route or the Contact is looked up, and the result is stored with the call, so that a takeover needs no DNS. Requests wait for the lookup. The ACK does not: it goes along the old flow and again to the new one. `maddr` and `;LR` in any case of letters are now read too.

**Test.** `TestRequestsGoToTheGatewayBehindAProxy`, `TestANamedGatewayKeepsItsCallThroughATakeover`, `TestAGatewaysNameIsLookedUpAgainAfterAFailure`, `TestCancelFollowsItsInviteAndAnUnknownNameItsFlow` and `TestRouting`. The script is `test/repro/field-named-gateway-gets-no-ack`.

**Cost.** One lookup for each such dialog, and a request in its first moments waits up to 5 s if DNS is silent. A lookup that fails is made up to five times, at least 6 s apart, and the call keeps to its flow meanwhile. On TCP and TLS only A records were read, until [a later fix](trunks-uri-on-tcp-skips-srv.md).
