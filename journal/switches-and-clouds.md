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

## Addresses that flap

EVPN freezes an address at its fifth move in 180 s, and three short cuts once moved one five times in 30 s. Every server sees each move, so the holder counts them, and nothing new is stored.
An address that a fault has brought goes home only if it has moved at most twice in the window. So the second fault is the last that its own server can cause, and one move is left for its heir's loss.

A longer probation was the other way. It would hold back a server's fixed addresses and calls too, and a restart forgets it. Holding back after drains as well would leave servers idle in a roll and its roll back.

The price is that a server which fails twice carries no address for up to three minutes. The tests with real phones strike one server again and again, so they set `flap_window: 1s`. The lab keeps the default.
A loan that ends without a fence moves an address twice and raises no epoch, so it is not counted. Neither are moves from before the holder's process began.

## DSCP

SIP and the TCP connections between nodes carry CS5, as RFC 4594 says for signalling. The value belongs to the process, since handing it through seven constructors would only repeat it.
Snapshots and sound between members share those connections, so a network that polices CS5 tightly should be given another value.

## S3

Without keys of its own, a member uses the library's chain. The test ends that chain at a mock of a container's role, and has never met an instance's metadata service.

## Mobiles

Apple does not promise background pushes, and without one a registration expired within the hour. A mobile on a connection is now woken for calls for 7 days after its last REGISTER.
The week counts from the stored time of that REGISTER, since an heir's fresh interval would otherwise keep a dead app for ever. On UDP it is not kept, because a call goes to the old flow when the webhook fails, and that may be another phone's by then.
The price is that callers of an app that was deleted wait 15 s for their forward or voicemail, for a week.
