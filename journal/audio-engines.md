# How packets move: sockets, a ring, or nftables

## The problem

Audio is nearly all of a server's work, and the last server standing carries 8,000 calls within 20,000 open files. The aim was four times rtpengine's calls per core,
1.3 times without privileges, and twice with SRTP, at under 0.01% loss and 2 ms added p99.

## Measuring it

A process's CPU time is the wrong figure on veth, where the sender pays for the receiver's kernel work: nftables would cost nothing. So `bench/relay` subtracts a run without
a relay from all the CPU of a run with one. The price is noise of about 1 µs a packet, a sixth of the ring's cost.

Microseconds for each packet, as the median and range of three runs of 3 s on an otherwise idle virtual machine with 32 AMD EPYC cores. nftables had three runs of 2 s, beside a ring that cost 6.5 and 5.5.

| | 700 calls | 4,000 calls | 700, SRTP | 4,000, SRTP |
|---|---|---|---|---|
| rtpengine 10.5, user space | 26.8 (23.4–29.7) | 21.6 (21.1–21.7) | 29.1 (29.1–31.7) | 22.3 (22.3–22.5), p99 36 ms |
| Sockets | 14.1 (13.9–14.5) | 14.1 (14.0–15.6) | 14.0 (12.5–16.9) | 18.0 (17.8–18.1), losing up to 0.2% |
| **Ring** | 6.6 (6.2–6.9) | 6.8 (5.7–6.8) | 8.0 (7.0–9.4) | 9.3 (8.3–9.7) |
| nftables | 3.8 (3.6–3.8) | 3.0 (2.0–3.1) | cannot | cannot |

The ring is 4.1 times rtpengine at 700 calls, which is within the noise of the aim, and **3.2 times at 4,000, which misses it**. Nine other runs of nearly the same ring, 5.3 to 6.6 µs with a median of 5.7, put it nearer 3.7.

## Why not nftables

It is about twice as cheap as the ring, adds 0.1 to 0.2 ms where the ring adds 1.6, and would meet the aim. The kernel's gate should bind it too, since its packets take the mark and pass the egress hook.
But the experiment (`experiments/nftforward`) leaves out everything that a rule cannot do:

- SRTP, and the authenticated link. With each end anchored at its own server, many calls cross the link.
- Following a NAT's new mapping by SSRC, and counting loss and jitter.
- Running in a user namespace. The kernel refused its rule there, so the lab could not test it without root.

So it could only be a second path beside the ring, for settled plain calls on one server, with the choice of where a packet goes written twice and kept in step through every hold and
takeover. At 700 calls it would save a fifth of a core. The ring was kept alone.

## What the ring's time goes on

The first version was 3.4 times rtpengine. We expected system calls to dominate. On this virtual machine it was wake-ups, about a quarter, and cache misses: an anchor is touched once in 20 ms.

| Tried | Result |
|---|---|
| Waiting by a blocking system call, `time.Sleep`, or a timerfd in Go's poller | 9.8 to 10.6, 10.9 to 11.1 and 11.6 to 12.6 µs of the process's own CPU, on a busy machine. `time.Sleep` also put p99 at 2.5 ms. |
| A raw wait on a locked thread that keeps its processor | 8.5 to 8.9. Kept, with `GOMAXPROCS` raised to match. |
| The same, to quiet an idle node's 10,000 wake-ups a second | No change. They were not the relay's. |
| Reading a batch's anchors ahead, and packing their hot fields | Most of the misses moved to the read-ahead. The gain is below the benchmark's noise. |
| Adding threads when a pass took long by the clock | On a starved machine that made more threads, more bundles and more starvation. It now goes by the thread's CPU time, and a starved thread rests longer first. |

A profile at 2,000 calls, before the last packing of fields: the kernel's receive path on veth 32%, the kernel's gate about 12%, the rest of `sendmmsg` 21%, our Go code about 23%, scheduling about 10%.
So two thirds is the kernel's. Not tried: a transmit ring; and `PACKET_QDISC_BYPASS`, which would hide audio from `tcpdump` and from traffic shaping for a few percent.

## Reopening

1,400 anchors open in 5 to 8 ms with the ring (once 16), and in 20 to 30 ms with sockets. Opening RTCP ports alongside, and not afterwards, had made that 42 on a busy machine. Sockets of reserved anchors are opened while the calls are still being claimed.
