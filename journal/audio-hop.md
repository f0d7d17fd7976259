# The hop between servers

## The choice

Each end is anchored at the server that holds its own address. Either server can then take a call over without touching its own phone, and an heir reopens exactly the anchors of the
address that it inherits. The price is a hop for a call whose ends are on two servers. The other way, both ends at the owner, has no hop, but an owner's death silences both ends, and any end that is not local needs a re-INVITE.

`experiments/hop/run` measures the audio's side of that: 12 servers on a bridge, 4,000 calls, three runs of 2 s on an otherwise idle 32-core virtual machine. The whole cluster with both ends at the owner was not built, so its silence was not measured.

| | µs for each packet | Added p99, ms |
|---|---|---|
| Both ends at one server | 11.0 (10.9–12.5) | 1.6 to 1.8 |
| Every call across two, bundled | 17.0 (16.3–17.3) | 3.7 to 5.0 |
| Every call across two, a datagram for each packet | 30.0 (29.2–31.9) | 3.1 to 5.5 |

No packet was lost in any. The first row is above the relay's usual cost, since each server has only 333 calls over which to spread its wake-ups and its gate, and the bridge is counted.

With bundling, the hop adds about half to a call's cost and some 2 ms, a tenth of a packet's length. Without, it nearly triples the cost. So the hop stays, bundled.
Bundles are always encrypted: they are authenticated anyway, and one rule is safer than a flag.

One receiving socket made all audio from other servers one thread's work. By the figures above, two survivors sharing 8,000 calls would exceed that. Each thread now sends from its own port, and the kernel shares arrivals among several sockets.

## While views disagree

A drain moves an address while packets are in flight, and servers learn of it at different moments. The first design forwarded up to three hops. Its test lost five packets of six: they bounced between the old holder
and a new one that did not know yet, and had no hops left once it did. Now a packet carries the epoch that its last forwarder knew, and moves on only from a server that knows a later one. Elsewhere it waits, for 80 ms at most.

In the lab, at 400 calls, a few ends still counted two packets lost. Our reading was that a packet sent straight to the new holder overtook those passed on by the old. An anchor that opens in mid-pass now waits for the next pass, which serves the link first.
Three runs after that had no gap with a lost packet, and worst gaps of 34, 41 and 48 ms.

That gap is the store's write. We tried hiding it, by letting the old holder relay until it saw the next epoch. One run showed no gap at the moves, but the three runs alternated with those above had worst gaps of 71, 75 and 84 ms,
and we did not find why. It also bent the rule that a server gives a thing up before it writes. So it was taken out.
