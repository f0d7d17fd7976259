# Dead connections: provoking a reset

An heir now [adopts](adopting-connections.md) connections. What follows still applies to those that it cannot.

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

It was not built for crashes, though a [drain does it](moving-connections.md), for three reasons. It does nothing for TLS, whose keys and record counters would have to be stored with every message.
The heir cannot know whether the stream stopped in the middle of a message, or what the dead server had acknowledged and not handled.
And the trial had no NAT, and did not restore window scaling or timestamps, which a strict peer or middlebox may insist on. It would help phones like
baresip on plain TCP, which does not reconnect after a reset until its next refresh (383 s in one run at a 600 s interval).

## Reading the numbers

Only repair mode shows them, and a socket in repair mode cannot be read or written. So they are read once, at accept, and bytes are counted below TLS
from there. Leaving repair mode clears `SO_REUSEADDR`, so it is set again. A close in repair mode sends nothing, which is how a drain leaves to the heir the
pace of resetting what could not move.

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

The first row is as long as a lease. Handshakes now get half of the cores, and hold their place only from the client's hello to the answer, so that
a peer which stalls in the middle of one holds up nobody. Hosts that a call is waiting for have places of their own.

The others at first paused for a second when a server is suspected or the lease lapses. In a boot storm of 60,000 phones on a full machine, the store's leader died, the fence
took 2.8 s and a healthy server was replaced. With the pause the fence took 0.5 s, but that is one run each, and in the second the leader had changed before the fault. [A valve](boot-storm.md) has replaced the pause.

## Connections that no binding names

In runs of 200 random faults, 1 to 215 phones did not ring. In the one case traced, no reset reached the phone, and it reconnected by itself 10 s later.
Reading the code gave four ways for that to happen. All were closed together, so the share of each is not known.

| The heir | Now |
|---|---|
| has no numbers, or stale ones | Each try adds a SYN-ACK. Linux's connection tracking passes one in mid-connection without looking at its numbers, and the phone must answer any SYN with an ACK (RFC 5961 §4.2). A call that finds no connection needs no binding for this. |
| is no heir: the connection closed here, and the gate dropped its reset | Every binding without a connection is reset, not only an inherited one. |
| was handed the address by a plan, while phones were still reconnecting | Connections [move along](moving-connections.md). |
| never heard of the connection, whose REGISTER the dead kernel had acknowledged | See below. |

The last is certain when a server dies while phones boot. The phone has nothing to send again, so it waits for its own timeout.

- **Store each connection when it is accepted.** That lets anyone cause writes without a password, and the kernel acknowledges before the write anyway.
- **Tell a neighbour of each.** The same gap, shorter, and as long as a lease if the process is frozen.
- **Do not acknowledge** (chosen). Until its binding is stored, the kernel's gate drops a connection's bare ACKs, so only an answer acknowledges a request.
  If the server dies first, the phone's own retransmission draws the heir's reset. Nothing is stored or sent, and it holds for a frozen process too.

A peer with Nagle's algorithm sends no more until it has an ACK, so one is let out whenever the reader has half a message and is waiting.

Two things went wrong. The rule first matched the socket's priority, which a connection does not inherit from its listener; its test passed all the same, after 20 s, because
the client's own TCP keep-alive drew the reset. It now matches a TTL. And in a boot storm about 200 phones of a fenced server still took 30 s, one keep-alive
interval. The likely cause was the answer to their last keep-alive, which acknowledged the REGISTER before it. That answer now waits for the REGISTER's.

After these changes, one run of 200 random faults passed, in which all 19,600 phones that were called rang.

## At the connection limit

When one server inherits a whole cluster, more phones want it than it has files. Idle ones filled the quota, and phones in a call were refused. If any newcomer could
oust an idle phone, that would reconnect and oust the next for ever. So only a host that a call has missed in the last 5 s may.
