# Dead connections: provoke a reset, do not adopt

## Problem

A phone's TCP or TLS connection dies with its server, and after a silent loss the phone is not told. It cannot be called until it reconnects.

## Options

- **Wait for the phone's keep-alive or refresh.** Minutes, for some phones.
- **Provoke a reset** (chosen). The heir sends a bare ACK from just before the window. The phone answers with its true numbers, and the heir's kernel
  resets it with those. A Linux NAT passes the ACK only if its numbers are recent, so they are stored with the binding, and again after 12 KB sent or
  48 KB received. linphone behind nftables NAT registered again 0.87 to 0.94 s after a machine loss in three runs, of which 0.6 s is the heir's own wait
  before it turns to idle phones.
- **Adopt the connection with `TCP_REPAIR`**, from the numbers in the phone's answer. Tried in a throwaway program on loopback; see below.

## Could an heir adopt the connection?

For plain TCP, yes. The stored numbers were 3,000 and 2,000 bytes stale; the phone's answer to the stray ACK gave the true ones; a socket in repair mode
took them, and data then flowed both ways on the client's unchanged socket. Two attempts failed first:

- The heir's kernel resets the connection on that very answer. Outgoing resets must be filtered until the socket exists, and that also holds for any
  segment that the phone sends by itself between the address's move and the adoption.
- With only the two numbers set, the exchange timed out. The window has to be set too (`TCP_REPAIR_WINDOW`).

It was not built, for three reasons. It does nothing for TLS, whose keys and record counters would have to be stored with every message, and which Go's
library cannot import. The heir cannot know whether the stream stopped in the middle of a message, or what the dead server had acknowledged and not handled.
And the trial had no NAT, and did not restore window scaling or timestamps, which a strict peer or middlebox may insist on. It would help phones like
baresip on plain TCP, which does not reconnect after a reset until its next refresh (383 s in one run at a 600 s interval).

## Reading the numbers

Only repair mode shows them, and a socket in repair mode cannot be read or written. So they are read once, at accept, and bytes are counted below TLS
from there. Leaving repair mode clears `SO_REUSEADDR`, so it is set again. A close in repair mode sends nothing, which is how a drain leaves the
pace of the resets to the heir.

## A wrong guess

I expected baresip with `sipnat=outbound` to come back at once. It reports the reset, and then waits out RFC 5626's back-off: 48 s.

## Handshakes

Reconnecting and booting phones bring thousands of TLS handshakes together, each on its own goroutine, and Go runs goroutines roughly in order of
readiness. 4,000 handshakes (ECDSA P-256) at one transport with `GOMAXPROCS=4`, three runs each, while a UDP request was sent every 2 ms:

| Handshakes computing at once | Worst wait of the UDP request | All handshakes done in |
|---|---|---|
| Any number | 146, 191, 191 ms | 0.38 to 0.46 s |
| 2 | 1.2 to 2.7 ms | 0.63 to 0.68 s |
| 1 | 0.5 to 4.0 ms | 1.05 to 1.47 s |

The first row is as long as a lease. Handshakes now get a quarter of the cores, and give up their place whenever they wait for the network, so that
a peer which stalls in the middle of one holds up nobody.

## What remains

A REGISTER that the dead server's kernel had acknowledged, and that was not yet stored, is known to nobody. That phone waits for its own timeout.
