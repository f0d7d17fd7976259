# The hop between servers

## The choice

Each end is anchored at the server that holds its own address. Either server can then take a call over without touching its own phone, and an heir reopens exactly the anchors of the
address that it inherits. The price is a hop for a call whose ends are on two servers. The other way, both ends at the owner, has no hop, but leaves no phone local to a survivor.

A carrier's anchor goes beside its phone's either way, so the two differ only in calls between phones, about three in ten. `experiments/owner-anchors/run` builds the whole server both ways and runs a scenario with each.
These runs had Harborline's traffic cut to 6 servers, 6,000 phones and 1,400 calls, on 8 cores, alternately with three seeds. Every one passed.

| Loss of the busiest server | At each phone's own server | Both at the owner |
|---|---|---|
| Re-INVITEs for each call that it owned | 1.73, 1.77, 1.81 | 2.00 in each |
| Ends left alone | 64, 57, 49 | none |
| Worst silence, ms | 206, 205, 206 | 204, 223, 203 |
| Seconds of the servers' CPU in the whole run | 152, 154, 151 | 148, 150, 145 |
| Worst silence with fixed addresses and 3% slow phones, ms | 1,259, 1,160, 1,060 | 1,159, 1,221, 1,119 |

We expected the owner's way to silence far fewer calls, and it does not silence fewer ends: a lost server takes its share of the anchors wherever they are put. It saves 3% of the servers' CPU and costs 13% more re-INVITEs,
just when the cluster is busiest. It would also end the rule that a takeover leaves a local phone alone. So anchors stay at each phone's server.

## Bundling

`experiments/hop/run` measures the hop alone: 12 servers on a bridge, 4,000 calls, three runs of 2 s on an otherwise idle 32-core virtual machine.

| | µs for each packet | Added p99, ms |
|---|---|---|
| Both ends at one server | 11.0 (10.9–12.5) | 1.6 to 1.8 |
| Every call across two, bundled | 17.0 (16.3–17.3) | 3.7 to 5.0 |
| Every call across two, a datagram for each packet | 30.0 (29.2–31.9) | 3.1 to 5.5 |

No packet was lost in any. The first row is above the relay's usual cost, since each server has only 333 calls over which to spread its wake-ups and its gate, and the bridge is counted.

With bundling, the hop adds about half to a call's cost and some 2 ms, a tenth of a packet's length. Without, it nearly triples the cost. So the hop stays, bundled.
Bundles are always encrypted: they are authenticated anyway, and one rule is safer than a flag.

After [the third round](audio-engines.md#a-third-round) on the ring, the first two rows read 9.1 and 8.8, and 15.2 and 15.0. Between those runs 816a05c had 12.1, 11.1 and 10.6, and 17.6, 17.3 and 17.4.
So the hop itself still costs 6 µs, which is now two thirds of a local call. With 4 servers and three calls in ten across, sending bundles was 11% of the relay's profile and reading them 3%, nearly all of it the kernel's UDP.
Carrying bundles as frames in the rings might halve that. It was not built: the link may use another interface and may be fragmented, so its sockets would stay beside it.

One receiving socket made all audio from other servers one thread's work. By the figures above, two survivors sharing 8,000 calls would exceed that. Each thread now sends from its own port, and the kernel shares arrivals among several sockets.

## While views disagree

A drain moves an address while packets are in flight, and servers learn of it at different moments. The first design forwarded up to three hops. Its test lost five packets of six: they bounced between the old holder
and a new one that did not know yet, and had no hops left once it did. Now a packet carries the epoch that its last forwarder knew, and moves on only from a server that knows a later one. Elsewhere it waits, for 80 ms at most.

In the lab, at 400 calls, a few ends still counted two packets lost. Our reading was that a packet sent straight to the new holder overtook those passed on by the old. An anchor that opens in mid-pass now waits for the next pass, which serves the link first.
Three runs after that had no gap with a lost packet, and worst gaps of 34, 41 and 48 ms.

That gap was the store's write, and then each owner's order to the new holder. At full size it reached 294 ms, and packets that had waited 80 ms were lost.

## A move without a gap

| Option | Result |
|---|---|
| The old holder relays until it sees the next epoch | Worst gaps of 71, 75 and 84 ms at 400 calls, and taken out. It hides the write, but not the wait for the orders, nor servers that see the move at different moments. |
| The old holder sends its anchors to the new one | Not built. It hides the orders, not the write, and adds a second source of them. |
| **The old holder relays on, and the new one hands back what it cannot relay yet** | Chosen. |

At every moment one of the two has the anchor, and a packet finds it in two extra hops at most. Nothing is copied and nobody waits for anybody. A flag in the packet says that it has been to the old holder, so it cannot circle.
A test takes the steps of a move in three orders, and wants each packet delivered before the next step.

This bends, for audio alone, the rule that a server gives a thing up before it writes. That is safe because each packet passes one holder only, so nothing is doubled and no SRTP index is used twice, and because the lease's gate still binds the old holder.
The price is that a hold or transfer which comes during the write takes effect when the write ends, or after 1 s. Music is the exception to handing back: the old holder stops it when it sees the move.

With 1,400 calls on 4 servers and 8 cores, four runs of a drain and the addresses' return lost no packet. The worst gaps were 52, 52, 41 and 41 ms, and in each run untouched calls had the same within 2 ms.

One fault remains. In a run with 5,000 calls on those 8 cores, whose own phones were up to 5 s late, one packet of 15 million arrived after ten newer ones, during the drain.
We did not trace it. During the overlap no one anchor sees the whole of a stream, so neither can drop a packet that the other's have overtaken.

## An overlap that ends with the first order

At first the old holder relayed every packet that reached it, for 250 ms from when it saw the move. The audit found calls that began with 202 to 233 ms of silence in one direction (A43).

The guess was a latch that only the old holder had. It was not the cause. When the other end's anchor is on another address of the old holder, its audio never leaves that server, and so met the anchor as it was before the answer, with no peer.
The same ignored a hold, a transfer or a hang-up for the whole overlap, which the audit had not seen. A test of each failed.

| Option | Verdict |
|---|---|
| A shorter overlap | Trades lost packets for wrong ones, and a busy owner needs the time. |
| Send the old holder each order too | Two holders to agree, on links that can each lose a message. |
| The heir tells the old holder of each anchor that it opens | A new message, which races with the packets that it is about. |
| **The old holder offers each packet to the heir, and relays only what comes back** | Chosen. The heir already handed back what it had no anchor for. |

Only the last was built. The overlap is now for each anchor, and ends with the first order that the heir gets. The old holder is told the heir as it lets go, so this does not wait for its view of the store.
A removal of an anchor that the heir never had leaves a mark, or the ended call would be handed back. The cost is two more hops between servers for the packets of those few milliseconds.

In the audit (seed 104, two drains and the returns after ten faults) the longest overlap on the wire fell from 249 ms to 1 ms, and the worst gap in a drain was 43 ms, where calls without a fault had 42.
With 1,400 calls on 8 cores the hops show: worst gaps of 38, 35 and 39 ms, alternately with 35, 31 and under 30 before.

An old holder that is frozen or fenced in the overlap does no harm: its gate shuts, the heir stops handing back to a fenced server, and the anchors are silent only until their owners' orders arrive.

The wrong guess did name a second, smaller hole. A phone that opens its NAT with one packet is latched only by the holder that took it. The heir now takes a source that is reported late, if it has not heard the end itself.

## Trains of bundles

A call across two servers cost 1.7 times one on a single server. In a profile with every call across, sending bundles was a fifth of the time and reading them a twentieth, nearly all of it in the kernel.
That cost is for each datagram. With 12 servers a pass has four or five packets for each of the others, and a datagram holds seven at most, so neither longer passes nor fuller bundles could help much alone.

Two changes went in together, and were not timed apart. A busy thread keeps its bundles for 3 ms, while audio for its own ends still leaves at each pass. And up to 16 bundles for one server cross the kernel as one buffer, by UDP segmentation and receive offload. On the wire they are ordinary datagrams.

Old and new ran alternately on an idle 32-core machine. The figures are µs for each packet:

| | Both ends on one server | Every call across two | Ratio of the medians | Added p99 across, ms |
|---|---|---|---|---|
| 12 servers and 4,000 calls, before | 7.4, 8.9, 9.1 | 15.3, 14.6, 15.2 | 1.70 | 2.9 to 3.2 |
| After | 9.2, 10.1, 9.3 | 10.5, 12.8, 11.2 | 1.20 | 6.2 to 6.4 |
| 3 servers and 2,100 calls, before | 8.0, 7.2, 6.0 | 11.4, 11.3, 10.1 | 1.57 | 3.1 to 3.2 |
| After | 6.5, 7.4, 7.3 | 6.9, 7.6, 7.3 | 1.00 | 6.5 to 6.9 |

With 12 servers the local figure rose too, perhaps through the [probes](bad-links.md) that now run. Against the old local figure the new ratio is 1.25.

The price is 3 ms of delay on such calls. In a takeover that would be silence, so nothing is kept for 2 s after any change in the cluster's view.
