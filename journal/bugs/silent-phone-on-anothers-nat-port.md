# On UDP, a phone that shows nothing of itself gets the calls of the last phone on its NAT port

**Open.** One case is fixed. For the rest there is a proof below that no rule can end it.

**Who found it.** The model that fixed [the cases which show a sign](unregistered-phone-gets-anothers-calls.md).

**How it shows.** The next phone on the port has the same address in its Via as the last. Or it has yet to register, and sends only CRLF or answers OPTIONS without a Contact. It gets the last phone's calls and lamps, at most until that one's binding expires. TCP and TLS are not affected.

## What is fixed

A port mostly changes hands because its phone was switched off, and the keep-alives show that. If a phone behind a NAT has answered for a minute and is then silent for 30 s, and the first to register afterwards is another extension, its bindings end. `TestALikePhoneThatEndsAPortsSilenceEndsItsBindings` shows it.

This has a price. One phone, or a proxy behind a NAT, may come back from such a silence with a new line and not register its old ones. Those are then unreachable until their next refresh. But a silence of that length may cost them their mapping anyway, with the same result. Phones that ignore keep-alives, those that name their public address, and ports with over 16 lines are left alone. No real phone was tried.

## Why no rule can end the rest

What is left is a port that changes hands without such a silence, as when the NAT restarts, and a newcomer that does not register. Take two histories.

1. Phone A registers extension 100. The NAT gives its port to phone B, of the same make and private address, which registers 500 or only answers.
2. Phone A registers 100, and later registers 500 as a second line or only answers. The port stays its own.

The server must end the binding of 100 in the first, and P5 has it keep that in the second. It can act only on what it receives, so the two must differ there. They need not:

- Addresses, Via and User-Agent are equal. A phone may choose a new Call-ID, tag and instance for each line.
- B can answer any request exactly as A would, unless the answer needs something that only A has. That is the password of 100. SIP lets a server demand it only in reply to a request (RFC 3261 §22), and has no request that obliges a phone to send one. An OPTIONS for 100 shows nothing, since many phones accept any user, and those are the ones that ring. One that refuses it refuses the INVITE too.

So the histories are the same until A's next refresh is due, and any rule is wrong in one of them. The open test is the first history. The last case of the test above is the second, with the same bytes and the opposite demand.

## Options that were weighed

| Option | Why not |
|---|---|
| Going by the User-Agent | It [was tried, and undone](phones-new-line-ousts-proxys-phones.md). |
| A 404 to an OPTIONS for each contact | It finds only phones that would not ring, and a PBX may give 404 for its own contact. |
| Shorter grants once a port has two lines | The binding that matters was granted its time before that. |
| Short grants for every phone behind a NAT | It bounds the time but closes nothing. A grant of 2 minutes in place of an hour is 30 times the REGISTERs, and loses each phone that ignores the grant. A phone can be set so by itself. |
| Ending a binding at any silence | Every phone would be unreachable for up to an hour after a short outage of its network. |

**Test.** `go test -tags open ./internal/sip/registrar -run TestALikePhoneOnAnothersPortGetsNoneOfItsCalls` is expected to fail.
