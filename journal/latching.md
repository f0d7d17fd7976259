# Which source is the phone

## The problem

Behind NAT the SDP's address is useless, so audio must go to wherever the phone's packets come from. Whoever wins that choice hears the call. Restricting it to the signalling's
IP address stops the Internet, but not the next desk, which shares that address, nor a stream left over from the port's last call.

| Rule | What breaks it |
|---|---|
| Follow the last sender | Any packet captures the call. |
| Latch once | A NAT that changes its mapping ends the audio for good. |
| Latch again after some silence | Silence is normal: suppression, mute, hold. It is exactly when a stranger's packet wins. |
| **Follow the stream, and not the address** | Chosen. |

A new mapping carries the same SSRC and the next sequence number, so it is followed at its first packet, with no timer. The SSRC is stored beside the source, which lets an heir both
send to a silent phone and recognise it at a new port.

## The awkward case

Some phones start a new SSRC at a re-INVITE. If the mapping also expired during a hold, nothing links the new stream to the old. So the end of a hold, and a new SDP, loosen the latch until
a source has talked for a second. It is the end of the hold and not its start, or the latch would be open for the whole of it. The old stream can always win it back after a hold.

The first version let any source replace a loosened one that had paused for 100 ms. A test found that a stranger could then take the latch back from a phone whose port matched the SDP.
Now a source never gives way to one that fits the SDP worse.

## The neighbour who comes first

Drawing anchors at random makes a port a guess among 2,846, and we took that for enough. It was not: an anchor is open for the whole time that a call rings. Two packets a second apart
made a source final, so a neighbour who sent one packet a second to each port won every call that rang for two seconds, unless the NAT kept the phone's port.

| Rule | Verdict |
|---|---|
| Latch only after several packets in sequence, always | A phone that opens its NAT with one packet and then keeps silent would hear nothing. |
| The later of two streams wins, since it cannot have learnt the port from our audio | A stream left over from another call would then beat a phone that came first. |
| Distrust an IP address that sends to closed ports | The socket engine cannot see closed ports, and one faulty phone would mark its whole office. |
| **Take an early packet at the anchor itself as the evidence** | Chosen. |

No phone sends long before its call connects, so an early packet gives the sweep away, and only that anchor asks for a steady stream. A phone's own packets do run ahead of its 200 OK,
hence the 300 ms. When that answer is lost and repeated, the phone itself is early; it is streaming by then, so it keeps the latch and loses nothing. All but the last row were weighed on paper.

What remains cannot be closed without a key: two hosts behind one address, who both know the port at the same moment, look alike. A sweep must now be slow enough to miss the ringing and lucky enough
to hit the moment of the answer, or send a stream to every port. [The manual](../docs/internals/audio.md#whose-packets-an-anchor-takes) has the odds, which are calculated and not measured.

One more rule was weighed: send to nobody when two steady streams contend with equal claims. That turns listening into denial. But a leftover stream, or early media from two ports of one carrier,
looks the same, and would then silence an honest call. It was not built.

## Streams that outlive their call

The first design trusted a 10 s rest and random ports to keep an old stream from a new call. A lab run with fixed addresses showed otherwise: a restarted server gave out a port to which
a carrier was still sending, because its re-INVITE was late. The new call came from the same carrier, so the old stream was latched, and a packet of one tenant's call reached another's.

Watching ports for stray packets would miss a stream that is silent just then, and the socket engine cannot watch closed ports. Two rules need neither. Each epoch of an address allocates
from its own quarter of the ports, so a successor does not meet its predecessors' ends. And a port remembers the address and SSRC that it last latched, and refuses them.
That left a quarter that is nearly full, an address that is exactly four epochs on, and an old end that was never heard. For those, [the next few ports are watched](bugs/unknown-leftover-stream-latched.md) after all.

## One packet from the SDP's port

"A better fit wins at once" was meant for the phone that arrives after a stranger. It also let the stranger arrive after the phone. A NAT changes a phone's port exactly when a neighbour already has it, so that neighbour fits
the SDP better than the phone does, and one packet of his took the call for good. One of our own tests asserted this, under the name "better fit beats whoever came first".

The two cases are mirror images: a first source that fits badly, and a second that fits well. No rule on ports can tell them apart, so the rule is now about time and persistence.

| Rule | Verdict |
|---|---|
| Ignore the fit | A sweeper who comes just before a phone with a port-keeping NAT would keep the call, which he could not before. |
| The fit wins, but only with a steady stream | Five packets in place of one take any call at any time. |
| **A phone that has talked for a second keeps the latch. Before that, only a steady stream takes it.** | Chosen. A phone that was displaced while silent comes back by its address. |

One slot for a challenger was too few: stray packets between the phone's kept it from ever counting five. There are three now. Only the last rule was built.

## A pause in the first second

A source that had not yet talked for a second gave way, after 100 ms of silence, to any stream that fitted the SDP as well. A phone with silence suppression pauses that early,
so a neighbour who streamed to its anchor heard 20 packets in a pause of 0.4 s. The rule was meant for a phone that changes its port, but a phone does that only after signalling.

| Rule | Verdict |
|---|---|
| Wait longer than 100 ms | It moves the leak to longer pauses. |
| Refuse only a stream that ran beside the phone's | A neighbour who starts in the pause still wins. It is kept for the second after a hold or a new SDP, when the phone may really have moved. |
| **A steady stream that began after the last signalling never loses by silence** | Chosen. |

The price is that a stream left over from another call of the same office, which comes first and stops within a second, now keeps the latch. One that ran for over a second did so already.
The heir had the same hole, since it knew only that the source was under a second old. A source now counts as settled at its fifth packet, which needs no new stored field. An heir therefore does not give way to a better fit in what is left of that second.
A source with under five packets still gives way, or one stray packet would silence a call.

## Carriers

The rules for phones did carriers harm. One that sends from one port and listens on its SDP's heard nothing, and one that moved to a new port and SSRC was not heard again. A carrier's address is shared with no stranger, so the anchor is now told which kind of end it has.

| Where a carrier's audio goes when its source is not its SDP's port | Verdict |
|---|---|
| To the SDP's, as RFC 3264 says | Silences a PBX behind a NAT that writes its public address in the SDP, which worked before. |
| A setting for each trunk | The operator learns of it from a silent call. |
| **To both** | Chosen. It costs such a carrier's calls half as many packets again. |

Phones do not get the copy. Their SDP's port may be a neighbour's, and a phone that learnt its address by STUN looks exactly like one without a NAT.

A carrier's new stream is followed after 100 ms of silence. That would also hand a pause to a stream left over from another call at the same carrier, which is another tenant's audio. A leftover is there from the start, and a successor is not, so a source that was present when the latched one began is never followed.
