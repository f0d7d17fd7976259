# Fragments, firewalls and second interfaces

**Problem.** Every test ran on loopback or on a bare bridge. A model that tried fcf2955 as a provider would found four bugs, each with a script `test/repro/net-*`.

## Fragments

The ring's rule at the ingress hook read bytes 2 and 3 of a later fragment as a port, and most text falls among the audio ports. That dropped large SIP, and a third of the bundles that a small MTU had split.

**A wrong guess.** The first test passed without the fix, and so did both scripts on fcf2955. On Linux 7.3 a load from the transport header of a later fragment matches nothing; on the reporter's kernel it did.
The rule now loads the port from the network header and checks the fragment bits itself, so it acts alike on all kernels. Without that check `TestRingLetsFragmentedSIPPass` fails here too.

Two more of the kind were found by reading:

- SIP that fitted the interface left with Don't Fragment. Before a tunnel it cost one copy, or all of them where ICMP is filtered. The socket now lets routers fragment.
- Bundles of 1,472 bytes were fragmented in every tunnel. They now have 1,272, which holds six packets of G.711 where it held seven. 1,252, for an MTU of 1,280, would hold five and be a sixth padding.

## A stateful firewall

Connection tracking kept a connection's windows from before it left, and found every later segment invalid.

| Option | Why not, or why |
|---|---|
| Exempt service addresses from tracking | A connection that we dialled is let in only as `established`. |
| Delete an address's entries when it comes | It reads the whole table on a takeover's path, and fails where `nf_conntrack_tcp_loose` is 0 or a new connection must begin with SYN. |
| Set `nf_conntrack_tcp_be_liberal` | It changes the whole machine. |
| **Write each adopted connection's entry** as established and liberal | One message for each connection, and no answer to wait for. It passes all of those firewalls. |

The script went from 4 of 4 phones deaf to none.

That left out the connections that cannot be adopted. An audit with a drain and then the loss of every node had phones that were neither answered nor reset for 5 to 7 minutes:
their address had come home to a machine that still tracked them as they were before the drain. We first suspected sockets that the killed process had left, but there were none.
The heir now writes the entry before it provokes a reset too. `test/repro/net-firewall-hides-reset` went from 4 of 4 phones deaf to none.
A connection that neither a binding nor a call names is still not known to the heir, so its phone must find out by itself.

## A second interface

Linux answers ARP for any of its addresses on any interface, and the rings read one.

| Option | Why not, or why |
|---|---|
| Set `arp_ignore` | It changes the whole machine, and does nothing for a router with two routes to the server. |
| Rings on every interface | A bond or VLAN shows each frame at each of its layers. |
| **Drop other interfaces' ARP replies, and read what still comes that way from a raw socket** | The first keeps audio on the rings, and the second makes the rest right. The kernel's ICMP for those packets has to be dropped too. |

The script's worst silence went from 1,021 to 41 ms, in one run each.

## So that it stays away

`doctor` needed no new refusal, since the node mends all four. The audit's nodes have a firewall with the manual's ports, and a quarter of its calls have large messages.
`small-business`, which CI runs, `connections` and `rolling-restart` have `network.firewall` and `quirks.large_messages`.
