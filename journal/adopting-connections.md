# Adopting connections after a crash

## Problem

P5 says that a registered phone rings after any one crash. That held only on UDP. A phone on TCP or TLS was [reset](dead-connections.md), and real phones then took
39 to 383 s to come back. The lab hid this, because its phones reconnected after 100 to 150 ms. They now have the quirk `slow_reconnect`.

A drain already [moves connections](moving-connections.md), but there the old server says exactly where each stands. After a crash nobody does. A guess is not good
enough for TLS: if the heir uses a record number that the dead server used for another text, an eavesdropper who has both records can forge more.
That counts records which the phone never got.

## Options

| Design | Why, or why not |
|---|---|
| Keep the state in the store | It puts keys on disks, and a majority write before each message. |
| A mark on a backup before each write but a keep-alive's answer. The heir provokes an ACK, takes the true offsets from it, counts the answers in between, and searches for the next record that it can open. | This was the plan. But the count of record numbers then rests on a bare ACK, which may be an old duplicate and which anyone on the path can forge. It also needs a raw socket that sees all TCP, and a round trip to each phone before its socket exists. Not built. |
| The same, with a fixed number of answers reserved in each mark | It is safe whatever the phone says. But the answer acknowledges the keep-alive, so the heir still lacks the offset at which to read. Not built. |
| **A mark before every write, and no bare ACK for what no mark has** (chosen) | The mark alone fixes both streams. The heir asks the phone nothing and searches for nothing, and a mark is the same value as a drain's parcel, so both take one path. The price is a mark for each keep-alive: 900 a second among 12 servers at Harborline size. |

## How

**Writing.** The writer seals its records, puts a mark that holds them and every byte that is not yet acknowledged, waits for the confirmation, and only then writes.
So whatever left the dead server is a prefix of what the heir will send, byte for byte. The heir writes that tail again at once. A tail too long for one flight is
queued as already sent, because Linux ignores an ACK for bytes that it has not sent, and the connection would never move.

**Reading.** A mark has the offset up to which bytes were read, the half message or half record at that point, the requests that have had no response, and any other
message of the last 100 ms. A message goes from "unread" to "unhandled" in one step under the mark's lock, and a request leaves the list only in the mark that holds its
response. The heir passes the list on again, which calls take for retransmissions.

**Acknowledging.** A frozen process's kernel goes on acknowledging until the gate shuts, and a phone never repeats what was acknowledged. Dropping all bare ACKs, as for a
first REGISTER, would also drop the answers to a phone's TCP keep-alives, and the phone would give up. So the socket carries the low 16 bits of its marked offset in its
priority, and the gate passes a bare ACK only for that offset. nftables cannot compare two registers; a set of 511 equal pairs does it, a byte at a time.

One gap remained, and [is now closed](bugs/phones-write-acknowledges-unmarked-bytes.md). A write carries the kernel's newest ACK, which may cover bytes that came after the write's mark was made. Their own mark follows within 5 ms. If the
server dies in between, those bytes are lost. The heir sees that the phone is ahead and never repeats them, and resets the connection. Skipping them would lose a request in silence.

**Resets.** Three things would reset a phone around a crash: the kernel closing a killed process's sockets, a segment that meets no socket, and the heir's listener.
The gate drops the first two. The listener is deaf until every connection has its socket.

**Which marks may be used.** The store names one replica for each address. The rules are at the top of `internal/sip/marks`, and [one came later](merged-lab-runs.md#a-new-holder-that-died-at-once-took-its-connections-with-it). The backup is chosen by rendezvous
hashing and need not be the heir. The takeover's plan gives any single lost address to the oldest server, which would have been everyone's backup. Fetching costs one read
of the store and one TLS handshake, and works whichever way addresses move.

Marks have a TCP connection of their own for each address, away from the call loop. While one is unconfirmed, an empty batch follows every 5 ms, so that a lost segment
shows long before TCP's 200 ms timeout.

## What went wrong

- **The listener's resets were to be dropped by its priority too.** Linux 7.3 does not copy a listener's priority to them, and the crash test saw phones reset by the heir. Deafening the listener needs no rule.
- **A slow backup was given up at once**, and then replaced. In `false-death`, a server whose own link lost 30% of its packets gave up every backup in turn, and was replaced
  2 s later with no marks for half of its addresses: 43 of 500 phones did not ring. A backup now stays until another has the marks, or it is fenced, or 5 s have passed. In the next run all 500 rang.
- **Dropping every reset without a socket** also silenced those for connections that the last holder had dialled, since nothing listens on their ports. The heir lets them pass once it knows that some connection is not adopted.
- **A TLS record that was marked before it was decrypted** got no second mark, since the offset had not changed. An heir would have passed that message on again however old it was. A few runs in a hundred of the crash test showed it, on a busy machine.

## Faults that drains had too

| Fault | Cause | Now |
|---|---|---|
| A peer without window scaling saw a tiny window | The new socket kept the scale that it had chosen for itself. | Scales of 0 are set. |
| The stored receive offset could be too low | Data could arrive between reading the offset and the count of unread bytes. | The count is read before and after, until both agree. |
| Timestamps could switch to microseconds | Since Linux 6.7 the low bit of `TCP_TIMESTAMP` means that, and older kernels give odd values. | The bit follows `tcp_info`. |
| A neighbour that sends with a TTL of 255 was heard by a deaf socket | Deafening asked for that TTL. | It asks for an MD5 signature whose key nobody has. A socket filter would be hand-assembled BPF. |

## Checks

`TestConnectionsGoOnAfterACrashAtEveryStep` brings 52 connections, on TCP and three kinds of TLS, each to one of 13 steps of a write or a read, crashes the holder, and then its heir.
All packets pass through a TUN device that loses and reorders them, and that fails the test if any offset of a stream ever carries two different bytes. It was run several hundred times on a machine with a load over 100.

`FuzzAgainstCryptoTLS` gives the record layer and `crypto/tls` the same records under the same keys. It found two differences under TLS 1.3: an empty handshake record was accepted,
and `user_canceled` ended the connection. After those, 57,000 inputs found none. [A review](review-of-adoption.md) found two faults in the marks.

## Result

[Performance](past-runs.md#connections) has the figures. Every called phone rang and no connection was reset. Two aims were missed. In one run of three, phones in a call took 149 ms, when the whole takeover was slow.
And a mark takes 2 to 4 ms at p99, against the aim of 1. Its median is under 0.5 ms, so the tail is probably the wait for a core at two servers on one busy machine. [The review](review-of-adoption.md#why-a-mark-is-slow-at-p99) bears that out. It has not been measured on separate machines.

## Left as it is

- When two full segments arrive together, the kernel acknowledges at once, and the gate drops that ACK. If no write follows, the phone sends its last segment again after its timeout.
- Each mark is whole rather than a difference from the last. On one very busy carrier's connection that is up to 48 KB for each write.
- The choice of a backup knows nothing of racks or sites. A backup at another site adds that round trip to each message, and one in the same rack is lost with the rack.
