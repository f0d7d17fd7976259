# A carrier was answered on the port from which it sent

**Found by** a model that tested inputs known from other phone servers and had written none of the code.

**How it showed.** A carrier with a name in its Via and no `rport` got no response on the port on which it listens.

**Cause.** Via's port was used only if its host was the source's address, and never outside a call.

**Fix.** `sip.ByVia` gives the source's address with Via's port. Calls use it for every end but a phone, and the answers to OPTIONS and the refusals under overload for every request that claims no tenant's domain. A private address in Via that is not the source shows a NAT, and keeps the source's port.

**Test.** `TestACarrierIsAnsweredOnThePortInItsVia`. The script is `test/repro/field-carrier-answered-on-wrong-port`.

**Cost.** A carrier behind a NAT that changes ports must now send `rport` if its Via has a name or a public address. The answers to a malformed request or to a finished dialog still go to the source's port.
