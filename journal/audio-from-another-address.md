# Audio from another address than the SIP

## The problem

The latch took packets only from the IP addresses that an end's signalling or SDP named. That kept out strangers who send to every port in the hope of being sent a call's audio.
It also silenced every phone whose NAT has [a pool of addresses](bugs/field-nat-pool-silences-call.md), and [those that signal over IPv6](bugs/ipv6-plain-audio-through-nat-is-silent.md). A script measured 0% both ways.

## The options

These were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| Take another address only from the SDP's port. | Most carrier-grade NATs change the port. And ports such as 4000 are easy to guess, so it keeps few strangers out. |
| Take any address of the signalling's /24. | Two uplinks are two providers, and IPv6 signalling shows no IPv4 network. |
| Offer an IPv6 anchor to an end that is not heard. | It helps only IPv6, and only a stack that can do what it did not offer. |
| Let the call decide, on a report from the anchor. | It needs a stored field and a level, and a slow store would delay the first audio. |
| Refuse a stream that began before the call connected. | A callee whose 200 is lost once looks the same. |
| Take any source, but rank it below the named ones, and refuse those who try many ports. | Chosen. |

## What each part gains

- **The rank.** An ordinary phone's first packet takes the latch from a stranger, however long he has sent (1 to 3,000 packets in the test), also at an heir and after a hold.
- **400 ms of patience** for a stream with neither address nor port of the SDP. An ordinary phone has spoken by then, so a stranger gets nothing at all. A pooled phone pays that once in a call. An emergency call waits only for five packets.
- **The copy to the SDP's address.** A listener who sends nothing goes on hearing, whoever has the latch.
- **Sweepers.** The rank does nothing for an end that never sends, such as a caller during early media. But the relay already listens at 16 ports of each address that nobody has been given. Somebody who streams to all 2,846 reaches three of those in his first round, and is refused from then on. An end that goes on sending after its call reaches one.
- **Clearing.** If nothing arrives and the SDP's address is private, no rule can help. The anchor reports for how long it has had audio and nowhere to send it. Silence alone is no ground, since muted phones send nothing.

No new value is stored for the first four: `FromSamePort` became the usual one. So a pooled phone's call also keeps its audio while it is held by the last release.

## What is left

A stranger who knows the port, or has an address for every few ports, hears an end that sends nothing itself, or wins against a pooled phone that starts later. Without a key their packets are the same as the phone's, as with [a neighbour behind one NAT](bugs/neighbour-wins-audio.md).
