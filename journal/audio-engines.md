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

The first ring was 4.1 times rtpengine at 700 calls, which is within the noise of the aim, and **3.2 times at 4,000, which missed it**; [today's](#a-third-round) is cheaper. Nine other runs of nearly the same ring, 5.3 to 6.6 µs with a median of 5.7, put it nearer 3.7.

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
| A raw wait on a locked thread that keeps its processor | 8.5 to 8.9. Kept, with `GOMAXPROCS` raised to match; the thread was [later unlocked](audio-under-load.md#what-was-done). |
| The same, to quiet an idle node's 10,000 wake-ups a second | No change. They were not the relay's. |
| Reading a batch's anchors ahead, and packing their hot fields | Most of the misses moved to the read-ahead. The gain is below the benchmark's noise. |
| Adding threads when a pass took long by the clock | On a starved machine that made more threads, more bundles and more starvation. It now goes by the thread's CPU time, and a starved thread rests longer first. |

A profile at 2,000 calls, before the last packing of fields: the kernel's receive path on veth 32%, the kernel's gate about 12%, the rest of `sendmmsg` 21%, our Go code about 23%, scheduling about 10%.
So two thirds is the kernel's. Not tried: a transmit ring; and `PACKET_QDISC_BYPASS`, which would hide audio from `tcpdump` and from traffic shaping for a few percent.

## A second round

The aim was to halve the relay's cost, because all of Harborline's audio filled the lab's machine. **It fell by about a seventh there**, from 7.9 cores to 6.8, leaving out the phones' receiving (one profile each).

| Change | Effect in the profile |
|---|---|
| [SRTP keys in one piece](srtp-across-holders.md#whose-ciphers) | From 9% of the relay to about 3%, with a fifth of the phones encrypted. |
| UDP's checksum left to the card, by `PACKET_VNET_HDR` | 4% less in Go, and 1% more in the kernel. |
| Sockets that only send | The kernel's accounting of sent memory fell from 1.7% to 0.5%. |
| Slots of 512 bytes in place of 1,600, with long frames read from the socket's queue | 10 MB of rings in place of 32. The kernel's share hardly moved, and reading bundles from the queue costs 1.7%. |
| The gate's accepting rule first, and inline loads in the shield | Next to none: nftables was 22% before, and 19 to 21% after. |

Then three rounds of `bench/relay -rounds 1 -length 3s` on 24 of the 32 cores, each followed by the ring as it was. The other 8 were compiling all the while, and every figure is worse than in the first table. Microseconds for each packet:

| | 700 calls | 4,000 calls | 700, SRTP | 4,000, SRTP |
|---|---|---|---|---|
| rtpengine | 31.3, 32.5, 36.0 | 18.6, 19.1, 21.7 | 30.3, 33.6, 35.6 | 18.7, 20.0, 22.4 |
| Sockets | 18.1, 20.3, 21.0 | 14.8, 15.2, 18.1 | 17.2, 19.8, 24.7 | 15.3, 15.8, 19.8 |
| The ring before | 8.5, 8.8, 9.6 | 7.8, 8.0, 8.5 | 11.8, 12.1, 14.0 | 12.1, 13.2, 15.0 |
| **The ring** | 8.1, 9.2, 9.4 | 7.6, 7.9, 8.6 | 7.3, 8.6, 15.5 | 8.4, 8.6, 9.9 |

SRTP became a third cheaper. **Plain RTP gained nothing that this benchmark can show**, and is 3.6 and 2.4 times rtpengine here. An 8-core machine agreed: 5.3, 5.8 and 8.2 µs before at 2,500 calls, and 5.5, 5.6 and 7.0 after.
The ring lost no packet and added at most 1.7 ms at p99. At 4,000 calls rtpengine added 35 to 61 ms, so it does not meet the 2 ms under which it is being compared.
Sockets with SRTP lost 0.23% in one run at 4,000 calls, where they need nearly all of their 8 threads.

Three quarters or more of what is left is the kernel's: receiving on veth, the two nftables chains, and making each packet's buffer. Only forwarding in the kernel would remove much of it, so that was weighed again,
as a cache of the relay's own choice for settled plain streams on one server. In the experiment it costs 1.9 µs against the ring's 3.9 at 2,500 calls, and 5.5 against 6.0 at 700.
It would carry a little over half of Harborline's packets, and by the profile save 2 to 3 cores of 32. But the relay would see only samples of those streams, so loss in call records would become an estimate,
and every hold and transfer would have to race a transaction in the kernel. It was not built.

## A third round

This time we first took the kernel's share apart, with a throwaway program that sent batches of 64 over twenty veth pairs in turn, each set up differently. Alternating every millisecond cancels the host's noise:
two equal set-ups differed by 2 ns. Nanoseconds to send a packet and receive it into a ring, as the median of 300 turns:

| Set-up | ns | Verdict |
|---|---|---|
| As it was: `sendmmsg`, the gate, the shield, 8 rings shared by a hash | 2,724 | |
| **A transmit ring whose frames the kernel copies** | 2,499 | Built. |
| A transmit ring that lends its pages, as it does by default | 3,086 | |
| `PACKET_QDISC_BYPASS` | 2,729 | No gain on veth, which has no queue. |
| Checksums without `PACKET_VNET_HDR` | 2,656 | Go would spend that on the sum. |
| No gate; an empty chain; one look-up; two of the three | 2,263; 2,362; 2,537; 2,632 | Each look-up is a condition of the lease, so all stay. |
| The shield without its set; a bare `drop` | 2,681; 2,615 | A rule for each address would cost a server with many more than it saves. |
| Rings shared by CPU; one ring | 2,494; 2,460 | See below. |
| Rings a tenth the size; slots of 448 bytes | 2,723; 2,741 | |

Some guesses were wrong. The IP stack never sees a frame that the ring took, since the shield drops it first. The rings' size does not matter. And no one function is over 6% of a profile.

The hash costs 230 ns, and is what keeps a stream in one lane. Shared by CPU, a stream changes lane whenever its sender or its interrupt moves, and a stall then reorders it.
With one ring, either a dispatcher under a lock holds up all threads when it loses its core, or every thread reads every slot, which by our estimate costs most of the gain. Neither was built.
`AF_XDP` needs a BPF program to receive, and what it sends skips the hook that holds the gate.

Two things outside the kernel were worth having:

- At 700 calls, 7% was the Go runtime waking threads. The netlink library started a goroutine for each call that the gate made, and waited for it. Its next release does not.
- A packet made half a dozen look-ups in Go's maps. They now go through a small fixed table, which also made an anchor's cached check of its target needless, and its hot part four cache lines.

Then 816a05c and the new code ran alternately on an idle 32-core machine, `bench/relay -rounds 1 -length 3s`. The first run of the new code was starved by its host and cut off, so it has two. Microseconds for each packet:

| | 700 calls | 4,000 calls | 700, SRTP | 4,000, SRTP |
|---|---|---|---|---|
| rtpengine | 27.8, 28.3 | 21.2, 21.9 | 29.1, 31.1 | 21.8, 22.2 |
| Sockets | 13.7, 13.9 | 13.9, 14.4 | 12.1, 15.7 | 16.2, 16.2 |
| The ring before | 7.2, 5.5, 7.3 | 6.0, 5.0, 6.4 | 8.9, 8.7, 6.8 | 8.2, 8.4, 6.7 |
| **The ring** | 5.8, 5.4 | 5.1, 5.4 | 6.7, 6.9 | 6.7, 6.1 |

By the medians the ring became an eighth to a fifth cheaper, and went from 3.9 and 3.6 times rtpengine to 5.0 and 4.1. But the best old run is as good as the new ones, and **most of the step from the second round's 2.4 is an idle machine**.
On 24 shared cores the relay's own process took 5.2, 5.9 and 5.4 µs before at 700 calls and 4.9, 4.8 and 4.3 after; at 4,000 it took 3.8, 4.1 and 4.0, and then 3.9, 4.0 and 3.6.
The subtracted figure there was 3.5, 3.4 and 2.8 before and 4.2, 2.6 and 2.7 after, which shows its noise. The gain is clearest with [many lightly loaded servers](audio-hop.md#bundling).

Sockets were not changed. At 4,000 calls all 8 threads are two thirds busy, and their added p99 is over 2 ms. Their profile is `sendto` 62% and `recvmmsg` 13%, much of it cache misses on 8,000 sockets.

### Forwarding in the kernel, a third time

Beside the new ring, on 12 shared cores, `experiments/nftforward` cost 2.8 µs against 4.3 at 700 calls, and 2.4 against 2.9 at 4,000 (medians of three; the latter within the noise).
This time we worked the product's version out in full. It would be a cache of the relay's own choice, keyed by source, anchor, SSRC and payload type, with one packet in 16 copied to the ring and a counter on each entry, so that loss stays exact.
What decided against it:

- A hold, a transfer and a hang-up would each wait for a transaction in nftables, under the same lock as the gate's refresh.
- When a stream enters the cache, the kernel can overtake a packet that still waits in the ring.
- The time at which an end was last heard, which decides a bill after a fault, would be known only to 320 ms.
- The ring taps frames before the ingress hook. It would have to move behind it, at a cost to SRTP and to calls across servers, which gain nothing.

That is four new ways to be wrong, for a tenth of a core on a server with 700 calls. It was [built and measured later](kernel-forwarding.md).

## Reopening

1,400 anchors open in 5 to 8 ms with the ring (once 16), and in 20 to 30 ms with sockets. Opening RTCP ports alongside, and not afterwards, had made that 42 on a busy machine. Sockets of reserved anchors are opened while the calls are still being claimed.
