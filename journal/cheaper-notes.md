# What SRTP's notes cost, and why there are no cells

## Problem

Audio was 64% of the servers' CPU in `sites-quarter`. Each SRTP packet makes three [notes](bugs/srtp-replay-without-witnesses.md), which outnumber the audio between servers four to one.
The plan was to send them only to an address's fixed partners, and more rarely.

## Why their number stays

No replay may be accepted that is refused today, and that fixes the count.

- A packet is refused after the loss of its holder and any two other servers. That takes three copies.
- With fixed partners alone, the loss of those opens five minutes to replay, where today each further server opens one packet.
- A note that waits, or that stands for several packets, widens the window after a crash by as much.

So the notes could only become cheaper.

## Roofline

All figures are from `bench/relay -relays ring -srtp true -sites 2 -across 0.27 -cores 3`, on a machine that other work shared. With 12 servers and 1,500 calls, two runs each:

| | µs for a packet |
|---|---|
| As it was | 16.7, 17.9 |
| No samples | 15.8, 15.8 |
| No notes at all | 14.4, 14.8 |

**All notes together are 16% of the relay.** We had guessed far more from their number. Most of them ride in datagrams that the audio needs anyway.

## What was done

1. **Samples in step.** A sample went to the server that its index chose, so each flush reached all servers. Now each stream keeps its strict order of servers, and takes two turns at once until it is at the one that the holder's clock names.
   The samples of a moment go to four servers at most, and any *k* + 1 packets still reach *k* + 1 servers. The turn is kept for each stream: two streams that shared one would each reach only half of the servers.
2. **Brief notes**, at level 4: about 35 bytes on the link, where they took 76.
3. **The first stream lies in the end's own record**, which saves the witness a miss of the cache.
4. **Filing in batches.** The witness gathers 256 notes and looks all their ends up in one short loop, so that the misses overlap. A query files what waits first.

The time for a packet varied by 8% between equal runs. So each part is also given against the sending to ends, which no change touched and which counts as 100 in the same profile. Each row adds to the one above, and the runs took turns.

| 12 servers, 1,500 calls | µs for a packet | The whole relay | Sending to servers | Taking notes |
|---|---|---|---|---|
| Before | 18.2, 18.7, 17.2 | 276, 281, 263 | 65, 68, 60 | 12.4, 14.1, 12.6 |
| 1 | 17.8, 18.6, 18.5 | 269, 257, 267 | 60, 57, 62 | 12.5, 10.9, 11.9 |
| 2 | 16.7, 15.8, 18.1 | 256, 249, 270 | 56, 53, 62 | 11.2, 11.0, 13.1 |
| 3, with a newer gate | 17.9, 16.3, 16.7 | 263, 257, 268 | 60, 59, 65 | 10.5, 9.8, 10.4 |
| 4 | 17.6, 15.6, 17.1 | 260, 250, 254 | 63, 56, 56 | 4.8, 5.4, 4.7 |

Together they gain **7%**. By itself, 1 gains about 3%, and 2 and 4 about 2% each. Only the gain of 4 is clear of the noise, and 3 shows only in its own column.
With 600 calls on 18 servers a packet went from 43.5, 42.3 and 41.7 µs to 37.7, 33.2 and 40.4, and the whole relay from 582, 548 and 543 to 567, 520 and 544. The newer gate has a part in the first figures.

## What stands in the way

| Share of the relay's threads, with 12 servers and 1,500 calls | |
|---|---|
| Sending to ends, nearly all in the kernel, with the gate and the bridge | 40% |
| Sending datagrams to servers, and reading them | 22% and 6% |
| SRTP | 7% |
| Fetching anchors into the cache | 5% |
| Making and taking notes | 4% |

This benchmark's bridge passes frames through netfilter, which the lab's does not, so its first two rows are somewhat high. Halving the CPU of audio is out of reach while each packet crosses the kernel's stack.
On 18 servers with 600 calls, datagrams between servers are half of the cost. A flush then has about two packets for other servers, so there is nothing to bundle. Only a longer wait would help, and that adds to every call's delay.

## Cells were not built

These figures are worked out, not measured. The audio that crosses between servers is the calls between phones, 27% of all, whatever the cluster's size. Only its bundling gets worse.
At the target a flush has about 56 such packets. They make 28 datagrams among 36 servers, and would make 11 in a pair of cells. At 6 µs for a datagram that saves 0.04 cores a server, or about 7% of its audio.

It would need a tenant's phones to connect to one cell, and DNS decides that, not the cluster. A second hop through a cell's gateway needs no such thing, but handles each packet once more, which costs more than the datagrams that it saves.
[Standbys](fixed-partners.md) no longer grow with the cluster, which was the other reason for cells.
