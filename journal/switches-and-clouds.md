# Living with real switches, clouds and mobiles

## Problem

The lab's bridges accept anything. The manuals of common switches and clouds show five ways in which a real network would stop the main job. No real switch, cloud or mobile was tried, so each limit below is from its maker's description.

## Gratuitous ARP

Switches that inspect ARP disable a port above 15 packets a second. A server with four addresses sent **32** in its first second, in `TestAServerThatStartsStaysUnderASwitchsLimitOnARP`. It now sends at most 11.

| Option | Why not |
|---|---|
| A slower schedule for each address | Any schedule is too much for some number of addresses, and too slow for one. |
| A bucket of tokens for all announcements | A last server with 48 addresses would repeat each only every 8 s. One lost announcement would then break the 5 s of P1. |
| **Leave out only the quick repeats, by a count of the last second** | Chosen. The first announcement and the one in each second always leave, so no bound is weaker. |

With one ceiling, the repeats at 5 and 15 ms would use the whole second's share, and an announcement that a bond's failover swallowed would wait for 1 s. So three of the eleven are kept for addresses that have been quiet for 100 ms.
The kernel's own questions and answers are not counted. A server that starts beside more than a few other nodes can exceed 15 with those alone, so the manual says what to allow.

`net-arp-stays-under-a-switchs-limit` captures all of a port's ARP, with three servers of two addresses on one network. Its busiest second had 11 at the start, 10 in a drain, 11 in a takeover and 12 at a boot.
In `net-arp-of-a-large-takeover`, an heir with two addresses sent 12 for four more, and 20 for nine more.

## Addresses that flap

EVPN freezes an address at its fifth move in 180 s, and three short cuts once moved one five times in 30 s. Every server sees each move, so the holder counts them, and nothing new is stored.
An address that a fault has brought goes home only if it has moved at most twice in the window. So the second fault is the last that its own server can cause, and one move is left for its heir's loss.

A longer probation was the other way. It would hold back a server's fixed addresses and calls too, and a restart forgets it. Holding back after drains as well would leave servers idle in a roll and its roll back.

The price is that a server which fails twice carries no address for up to three minutes. The tests with real phones strike one server again and again, so they set `flap_window: 1s`. The lab keeps the default.
`net-short-cuts-move-address-five-times` counts moves on the wire. Three cuts of 100 to 300 ms gave three. The count was first kept by the incarnation, so an heir that was itself cut off in between forgot it, and four cuts gave five moves. The process keeps it now, and they give three.
Moves from before the holder's process began are not counted. Nor is a loan that ends without a fence, but a loan that is in use goes on until the fence. Seven cuts of 15 to 52 ms, around the lease, moved no address without one.

## Bonds, small MTUs and rp_filter

Each run had 60 calls on UDP, and one on each transport and family. All went on, and had one record. The kernel had no bonding driver, so a link went silent and came back on another port of the bridge.

| Script | Faults | Worst silence, ms |
|---|---|---|
| `net-bond-failover-keeps-calls` | Nine failovers of 100 to 300 ms with the default lease. Each replaced its server. | 215 |
| `net-strict-rp-filter-keeps-calls` | A drain and a loss of power with a lease of 160 ms, by ARP and by BGP | 204, 205 |
| `net-small-mtu-keeps-calls` | The same, with 1,280 and 1,400 on every link | 203, 187 |
| The same, `--path` | With those only at a router between the servers | 221, 189 |
| The same, `--mute` | That router's MTU falls to 1,280 under the calls, and its ICMP is lost for 30 s | **26,885** at first; 185 now |

In the last, leases and audio passed while every TCP connection stalled. All three servers were replaced, and the four calls on TCP and TLS broke. A cluster on such a path never started.

| Option | Outcome |
|---|---|
| `net.ipv4.tcp_mtu_probing` in the package | Tried, and the cluster still did not start. The kernel begins after about 3 s, and a node has given the connection up by then. |
| No DF bit, as on the audio link | Not tried. Each full segment would be two fragments on every tunnel, also on those whose ICMP works. |
| **Segments that make packets of 1,280 bytes** | Chosen. The listener's limit binds both ends, so it covers etcd's connections too. |

By arithmetic, bulk traffic between nodes takes 18% more packets on a link of 1,500. Storing 62 MB of directory between two sites, on saturated cores and up to its last report of progress, took 11.1, 8.0 and 6.8 s with the limit, and 7.2, 6.0 and 11.3 s without. A smaller cost would not show in that, and calls at scale were not timed. Loopback and jumbo frames would pay several times over, so they keep their size, and need ICMP.
Go listens by multipath TCP where the kernel allows it, and that takes only some of TCP's options. `go.mod` turns it off.

## Zones

The manual told AWS's users to give each zone a site. With `hook`, every server was taken to draw any address, so a lost zone's addresses went to servers whose hooks failed for ever, and its calls were still silent after 25 s.
`addresses.within_subnet` gives a hook the rule that ARP has. In `sites-hook-address-cannot-leave-its-zone` the calls are then back by re-INVITE after 415 ms.
The loss of one server of the zone took 214 to 324 ms in nine runs, and 2,217 ms in one whose logs were not kept.
It is a setting because other clouds do move an address between subnets, and a failing hook does not say why it fails.

## DSCP

SIP and the TCP connections between nodes carry CS5, as RFC 4594 says for signalling. The value belongs to the process, since handing it through seven constructors would only repeat it.
The ledger's log, snapshots and ordinary requests later got AF21, since common switches put CS5 in audio's queue. Its answers and sound between members still have CS5, so a network that polices that tightly should be given another value.
`net-packets-carry-their-dscp` reads the mark of every packet through a drain and a loss. It found the knocks at other nodes' ports unmarked, which is mended. The API is left unmarked, and etcd has no way to mark the connections that it dials. Raft's streams run the other way on those.

## S3

Without keys of its own, a member uses the library's chain. The test ends that chain at a mock of a container's role, and has never met an instance's metadata service.

## Mobiles

Apple does not promise background pushes, and without one a registration expired within the hour. A mobile on a connection is now woken for calls for 7 days after its last REGISTER.
The week counts from the stored time of that REGISTER, since an heir's fresh interval would otherwise keep a dead app for ever. On UDP it is not kept, because a call goes to the old flow when the webhook fails, and that may be another phone's by then.
The price is that callers of an app that was deleted wait 15 s for their forward or voicemail, for a week.
`push-sleeping-mobile-outlasts-its-registration` wakes apps on TCP and TLS after their expiry, also at an heir. The end of the week is shown only on a simulated clock.
