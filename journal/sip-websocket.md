# SIP over WebSocket that outlives its server

**Problem.** A browser's WebSocket must go on at an heir as a TLS phone's connection does. A crash can come in the middle of a frame, between the fragments of a message, or between a ping and its pong.

## Where the framing sits

| Option | Verdict |
|---|---|
| A library's connection type above TLS | Not built. Its place in a frame is private, so no mark could hold it. |
| Keep received messages as frames, and have an heir unframe `Unhandled` again | Not built. Every reader of a mark would need two forms. |
| Unframe below the reader's buffer, and give each message the form that it has on TLS | Chosen. `Unhandled` and `Unread` stay as they are, and the mark gains one field: the unfinished frame, the fragments so far and the last pong. |

WebSocket needs no Content-Length, and may carry bytes past one. `sip.Delimit` adds the header or cuts the rest, so one WebSocket message never becomes two SIP messages or half of one.
A fuzz test holds it to that against the stream's own framer. Three fuzz tests ran 340,000 to 440,000 inputs each, and found nothing.

The HTTP upgrade counts as part of the handshake, before the first mark. The library's upgrader reads ahead and drops what it has buffered, so it is given only the request.

## Smaller decisions

- **The pong.** A mark may cover a ping and not yet its answer. An heir simply repeats the last pong, since RFC 6455 allows one that nobody asked for.
- **Closing.** Our sockets end with a reset. After a Close frame the stream goes to `Leaving`, writes what it has and sends a FIN first.
- **The port** is 7443, because browsers refuse 5060 and 5061. It opens on an upgrade without being asked for. If a failure to bind it counted as for the other ports, one stray program on each machine would make every server unfit, so it is only logged.
- **Never a carrier.** Any web page can open a WebSocket from its visitor's address, so a trunk's `sources` do not apply to one.
- **Contact** says `transport=ws`, as RFC 7118 does, unless the end itself writes `wss`.
- **A local cluster's certificate** lies beside the secret, and is not named in `node.yaml`. Scripts that append a `sip:` section to that file would otherwise meet a duplicate key, and older folders would get no certificate.
- **The level.** An older build panics on a fourth transport in a binding, so the upgrade request gets 503 below level 2.

## Wrong guesses

- The first crash test hung, and the framing was suspected. The test's network told servers from phones by port, and did not know the new one.
- It then saw a 200 OK too many. That went away once the test stopped waiting for a pong before it answered, and skipped the 100 Trying that comes after 3.5 s.
