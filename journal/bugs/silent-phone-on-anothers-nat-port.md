# On UDP, a phone that shows nothing of itself gets the calls of the last phone on its NAT port

**Open.**

**Who found it.** The model that fixed [the cases which show a sign](unregistered-phone-gets-anothers-calls.md).

**How it shows.** The next phone on the port has the same address in its Via as the last. Or it has yet to register, and sends only CRLF or answers OPTIONS without a Contact. It gets the last phone's calls and lamps, at most until that one's binding expires.

**Cause.** In the first case the server gets the same bytes as when one phone registers a second line, so any rule that ends the binding also unregisters such a phone. Going by the User-Agent [was tried, and undone](phones-new-line-ousts-proxys-phones.md). Only the password could tell them apart, and SIP has no way for a server to challenge a phone that it calls. TCP and TLS are not affected.

**Test.** `go test -tags open ./internal/sip/registrar -run TestALikePhoneOnAnothersPortGetsNoneOfItsCalls` is expected to fail.
