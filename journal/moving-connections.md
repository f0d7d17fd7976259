# Moving connections with their address

## Problem

A drain must drop nothing, but an address that moved left its TCP and TLS connections behind. Each was reset. A caller whose connection breaks gives its
INVITE up, so a call that rang on one was dropped: 2.3% of new calls in an upgrade under 600 calls. baresip does not reconnect before its next refresh, so
a drain also left it unreachable for minutes. The same happened again when the address went home.

## Options

- **Wait for a moment when nothing rings** (used before). At 60,000 phones an address has several INVITEs open at any time. It waited up to 20 s and then
  cut some anyway, and a drain that was given less time was stopped with its addresses still held.
- **Steer new calls away, so that the address runs dry.** A caller's INVITE comes over the connection that it has, and a phone with an outbound proxy sends a
  redirected one the same way. The only steering is to refuse for the length of a ring, which drops more calls than it saves.
- **Reset, and carry the transaction on over the new connection.** That works for a callee, and is what happens after a crash. A caller's transaction has already
  failed inside the phone.
- **Move the socket, and tunnel TLS back to the old server** until the call is answered. It needs all that the next option does except the record layer, plus a
  tunnel, and the phone is still reset in the end.
- **Move the socket and the TLS state** (chosen). Unlike after a [crash](dead-connections.md), the old server is there to give exact numbers, options, unsent
  bytes and keys.

None of the middle three was built.

## How

1. The holder deafens its listeners and connections, reads each dry, and saves it in repair mode. A REGISTER without an answer and half a message go with it.
2. The heir makes the sockets while the address is not yet its own, and confirms.
3. Only then is the address given, as before. So the audio waits for none of this, and no segment meets a kernel that would reset it.

Messages for the connections wait meanwhile with the other orders for an address between holders. What the phone sends meanwhile is not acknowledged, and it
sends that again. If the heir does not confirm within a second the address moves all the same, and the phones are reset as after a crash.

To deafen a socket, CRIU uses a firewall rule and others a socket filter. `IP_MINTTL` of 255 does it with one call and no privilege. On a listener it also
swallows segments of connections that are already closed. A phone on the server's own network that sends with a TTL of 255 got through, so a signature has [replaced it](adopting-connections.md#faults-that-drains-had-too).

## TLS

`crypto/tls` can neither give up nor take a connection's state.

| Way | Why not |
|---|---|
| Reach into its fields with `unsafe` | Breaks silently with a Go release. |
| The kernel's TLS, whose state can be read back | A module that not every kernel has, and it hides the byte counts that a reset needs. |
| Use `crypto/tls` until the move, counting records beneath it | A key update is invisible from there, and the other path would run only in drains. |

So `crypto/tls` does the handshake and logs its secrets, and `internal/sip/tlsrecord` protects every record after it, with the standard AEADs. It is tested
against `crypto/tls` for each TLS 1.2 suite in both roles, and against OpenSSL for the three of TLS 1.3 with padding and key updates. It has had no outside review.

The price is session tickets, which are off: a ticket uses up a record number unseen. Their keys were each incarnation's own, so they never helped after a takeover.
A connection with a CBC cipher stays with `crypto/tls` and cannot move. For those, and for fixed addresses, the wait for a lull remains.

## Result

Four drains and restarts among 6 servers with 12,000 phones, 45% of them on TCP or TLS, and 900 calls, on 8 cores: no phone reconnected, no ringing call was
dropped and no call was refused. At full size (`scenarios/rolling-restart.yaml`: twelve drains, 60,000 phones, 8,000 calls) no phone reconnected and no ringing
call was dropped either, and the worst gap was 165 ms. That run was void, since the lab's own audio ran 113 ms late where it may run 100. On an idle machine, at 14ec3b7 with seed 11, it passed with 144 ms.

baresip and linphone, behind NAT on TCP and on TLS, keep their connections and a call that rings between them.
