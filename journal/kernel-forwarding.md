# Forwarding settled streams in the kernel

## The problem

A relayed packet costs about 5 µs, kernel time counted. The target was 3.5, and the aim 2.6.

## The roofline of the ring

A profile of the relay's process with 4,000 calls on one server:

| Part | Share | Of 5 µs |
|---|---|---|
| Receiving a frame on veth: the soft interrupt, the copy into a ring, and the shield that drops it | 41% | 2.0 |
| Sending: making the buffer, the gate (about 12%), and veth | 39% | 2.0 |
| Our Go code, over a third of it waiting for cold anchors | 17% | 0.85 |
| Waking, and the rest | 3% | 0.15 |

So with no Go code and no wake-ups at all, the ring would cost 4 µs. The [earlier figure of 2.5](audio-engines.md#a-third-round) for the same kernel work came from a loop that kept everything in one core's cache. **The ring cannot reach 3.5 on this machine.**

We still expected larger batches to help, through warmer caches. They did not. Two runs each on a busy machine, as the relay's own µs for each packet:

| | 700 calls | 4,000 calls | Added p99 at 700, ms |
|---|---|---|---|
| A pass every 1.5 ms, 64 frames for each system call | 7.6, 8.0 | 6.5, 6.6 | 1.6, 1.7 |
| Every 4 ms | 7.6, 7.7 | 6.5, 6.1 | 4.3, 4.1 |
| Every 4 ms, and 256 frames | 7.6, 7.8 | 6.2, 6.5 | 5.1, 5.1 |

The cost is for each packet, and not for each wake-up or call. The pace stayed as it was. Between servers the cost is for each datagram, and there [batching did pay](audio-hop.md#trains-of-bundles).

## The cache

Only forwarding in the kernel removes a copy and a buffer. It had been weighed three times, and this time we built it. `experiments/nftforward/build` makes a server with it.

When the relay has made the same decision for 25 packets of a plain stream between two anchors of one server, that decision goes into an nftables map. One packet in eight still passes the relay, which so follows the stream and notices a change.
Any order for either anchor removes the entries before it returns. Forwarded packets take the incarnation's mark, so the same gate binds them.

Under the lab it passed `small-server-loss`. It also ran `lossy-leader`, with holds, transfers and SRTP, and kept every limit on audio and fencing. That run failed because 62 probe calls got 503, on a machine so busy that the lab voided it.
We did not trace those. It has not run Harborline at full size.

Three runs on an idle 32-core machine, in µs for each packet:

| | The ring | With the cache |
|---|---|---|
| 700 calls | 6.6, 6.0, 5.7 | 4.4, 3.2, 4.8 |
| 4,000 calls | 5.0, 5.0, 5.6 | 3.1, 3.0, 3.7 |
| 4,000 with SRTP, which it cannot take | 7.0, 6.5, 5.9 | 8.0, 6.8, 8.1 |

**For the streams that it can take, the cache is a quarter to two fifths cheaper**, and at 4,000 calls it meets the target in two runs of three. That is more than we had guessed.

## Why the ring was kept

- It takes only plain calls within one server, a little over half of Harborline's packets. The rest cost 0.3 to 2 µs more, since the ring must move behind the ingress hook and the shield into the IP code. By the medians, the whole mix would save under a tenth.
- The relay sees one packet in eight. So the records count seven eighths of a cached stream as lost, and the time at which an end was last heard, on which a bill can rest, is known only to 160 ms. Counters on the entries could mend the first, at a further cost for each packet.
- Every hold, transfer and hang-up waits for a transaction in nftables. The gate's deadline is moved by transactions under the same lock, and a lease is now as short as 30 ms. We did not measure that contention.
- The kernel refuses the rule in a user namespace, so it could not be tested without root.
- The experiment sends a frame back to the router that it came from, and leaves its TTL and DSCP as they came. A product would need the ring's next hops in the map.

It would be the better design for a provider whose calls are nearly all plain and within one server, and whose servers are short of CPU.
