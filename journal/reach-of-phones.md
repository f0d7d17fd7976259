# What can still make a registered phone unreachable

The specification promises that a registration stays reachable "through any single server crash", and that a saved call's audio returns if one server survives.
This entry goes through the manual's exceptions for registrations, connections and lamps. It is reasoning, and nothing here was measured.

## Fixed addresses: no fix is possible

A fixed address is one that the network delivers to a single machine. When that machine is dead:

- Nothing that a phone sends to the address reaches any server. That is its audio, its requests, and its TCP segments. So no server can answer a request that was under way, or go on with a connection.
- A NAT that filters passes only packets from that address. A survivor could forge the source, where the network lets it, but the phone's answer would follow its Via or its flow back to the dead machine. A NAT that maps by destination gives a survivor no port at all.
- Nothing can be arranged beforehand by the server alone. Only the phone can open a way to a second address, and SIP has no request that makes an ordinary phone keep one open.

So such a phone needs a second flow, which is its own setting, or addresses that move, which are the default. Ends that can be reached [keep their call](stranded-reinvites.md) even with a request under way.

## Not promised by the specification

| Exception | Why |
|---|---|
| A holder and [all three of its backups](bugs/phones-holder-and-backup-lost.md) are lost together. | That is four crashes. Calls keep their audio. |
| A holder crashes after 5 s in which it could reach no other server's port for marks. | That is a second fault, and `stayline_sip_addresses_without_backup` shows it. Waiting on would make the phones unreachable without any crash. |
| The heir is at its limit on connections. | That is capacity: it has no file for the socket. |
| A drain resets a connection in its handshake. | No registration has been answered on it. |
| A phone with SRTP stays silent until it reconnects, if the fault took its ACK and its connection. | It takes one of the other rows. |
| Phones reconnect in a boot storm on a machine with no idle core. | [They had had no answer yet](narrowed-promises-phones.md). |

## Fixed since

[CBC ciphers](bugs/phones-cbc-connection-reset.md), [a phone that is far behind](bugs/phones-far-behind-reset.md), and [bytes in the server's last millisecond](bugs/phones-write-acknowledges-unmarked-bytes.md), also [on a busy connection](bugs/phones-busy-connection-gap.md).
An emergency call that meets a full queue on a connection [now waits](bugs/phones-full-inbox-drops-bye.md) and gets no 503.
