# Making the lab's audio cheap enough to leave the servers room

## Problem

`harborline` with all its audio filled a 32-core machine, and was void or failed on gaps that untouched calls shared. A profile of the
whole machine showed that the lab cost more than its own processes: a veth delivers a frame inside the sender's system call, so the
bridge, IP and UDP on the way to the phones were charged to the servers' relays.

## Method

`perf record -a -g` for 4 s at 8,000 calls, 790,000 packets a second each way, on a virtual machine (AMD EPYC, 32 CPUs). Each column is
one run, and other work took 3 to 7 cores in each, so a tenth of a core means nothing. The last was taken while most phones refreshed.

| Cores | Before | Ports, rings, own SRTP | And one fanout group |
|---|---|---|---|
| Sending, in the kernel | 4.9 | 3.7 | 3.7 |
| of which the server's own ring and rules | 1.8 | 1.4 | 1.4 |
| Sending, in the lab | 1.2 | 0.8 | 1.0 |
| From the bridge to the lab, inside the servers' system calls | 3.3 | 3.0 | 2.1 |
| Hearing, in the lab's process | 2.7 | 0.9 | 0.9 |
| SIP, the log, Go's scheduler, the harness | 1.8 | 1.6 | 1.7 |
| **All** | **13.9** | **10.0** | **9.4** |

The aim was half, and the result is two thirds. What is left is mostly the kernel making, queueing and freeing a buffer for each packet.

## Choices

| Change | Why |
|---|---|
| Frames go straight to a server's port | The bridge took 1.1 cores on the way out. The port comes from the bridge's static entries, over the netlink socket that already follows ARP. Cuts moved to the port's egress hook, which such frames still pass. |
| A server's frames leave together, from two lanes where there were four | Consecutive frames then take the same lock of the receiver. Not measured apart. |
| A packet ring on the bridge | It replaces routing, the UDP lookup and `recvmmsg`. A ring on each port would skip the bridge too, but it sees a frame before any cut can drop it. The ring checks both checksums, as the kernel did. |
| One fanout group, opened by the harness | With eight separate rings every frame ran eight filters, each on cache lines that other CPUs were writing, which ate most of the ring's gain. The kernel knows a group's members by their order, so one process must open them all. |
| SRTP written out, 165 lines | The library took 0.97 cores for a seventh of the packets, nearly all in cache misses on its dozen objects a stream. Now 0.4. A property test compares the two on wrapping, reordered, repeated and forged packets. |
| A batch's streams are read once before they are used | No stream is in the cache 20 ms after its last packet. |

Not built: XDP and other eBPF, which need real root, and TAP devices, which cost a system call a packet.

## What did not help

These were switched from outside during one run, 8 s each and twice.

| Setting | Gaps over 30 ms each second | Worst each second, ms | Lab late, ms |
|---|---|---|---|
| As it is | 900 to 8,400 | 41 to 92 | 13 to 37 |
| Endpoints 12 steps of niceness ahead, not 4 | 6,000 to 24,000 | 57 to 117 | 7 to 18 |
| Endpoints on 10 CPUs, nodes on the other 22 | 1,600 to 17,000 | 52 to 172 | 6 to 32 |
| Four blocks of 8 CPUs | 5,000 to 34,000 | 77 to 282 | 29 to 414 |

Huge pages for the shares' heaps, forced with `MADV_COLLAPSE`, saved about 0.25 cores and were left out.

Other work on the machine mattered more than any of them. With about 3 foreign cores the worst gap of a steady second was 36 to 71 ms;
with 7 it was 130 to 300 ms, even when the run's scheduling group had the highest weight.

## The boot storm

When all idle phones booted in one second, the lab's audio ran 6.7 s late and its rings dropped 497,000 packets. There were three causes.
A lane sent frames with its port locked, so the hearing lane slept on that lock and woke behind hundreds of goroutines. The hearing lane
then made up for ticks five at a time, although one round empties the ring. And the handshakes of 20,000 TLS phones shared four
processors and their weight with the audio.

With the first two mended, handshakes held to a third of six processors, and the shares 12 steps ahead for the storm, the lab was 61 ms
late in the storm, and the nodes so starved that silence reached 4.4 s. At 4 steps signalling had been 1.1 s late. At 8, one run
passed with signalling 377 ms late; once the servers' audio threads had moved to 10, two were void at 624 and 764 ms. It is now 10. With that,
one run beside other work was void at 829 ms and took 11.9 s to boot. On an idle machine, at 14ec3b7 with seed 12, it passed: 248 ms late, and every phone registered within 7.4 s.
On a shared host, alternately with 05c209a under this lab, the slowest boot took 9.4, 7.9 and 11.1 s against 31.9, 30.7 and 31.5. Silence was no better: 2.7 to 3.7 s against 2.5 to 3.2.
The first of those runs was void at 543 ms and lost one saved call. Its report was not kept, so the cause is not known; an earlier void storm had lost one to a TLS phone's request that was never answered.

## Every run of `harborline`

Unchanged, with all audio, on the machine above. "Other" is the cores that other work took, where it was measured. The limits are 200 ms
for the drain and 100 ms for the lab. The goal for untouched calls, 60 ms, holds in most steady seconds and in no whole run: the worst
gaps come in the seconds in which a fault's calls are claimed.

| Commit | Seed | Shares' niceness | Other | Verdict | Drain gap, ms | Worst silence, ms | Untouched, ms | Lab's audio late, ms |
|---|---|---|---|---|---|---|---|---|
| c2fb40a | 1 | -4 | 6.8 | void | 294 | 443 | 300 | 610 |
| 456ff98 with the fanout group | 1 | -4 | 3.5 | fail | 276 | 403 | 334 | 52 |
| db6b628 | 2 | -4 | 3 or more | **pass** | 113 | 291 | 157 | 80 |
| 296c0d2 | 3 | -8 | 3 or more | **pass** | 101 | 368 | 188 | 59 |
| f4d2fcf | 4 | -6 | 3 or more | **pass** | 132 | 344 | 148 | 91 |
| 7cbbf11 | 1 | -6 | 3.4 | **pass** | 149 | 323 | 144 | 99 |
| 3995da0 | 5 | -8 | 3 or more | **pass** | 173 | 621 | 621 | 90 |
| 3a61389 | 6 | -6 | less | **pass** | 51 | 270 | 117 | 59 |
| 14ec3b7 | 13 | -6 | little | **pass** | 63 | 230 | 98 | 44 |

In the failure two servers that had just taken an address stopped relaying for up to 280 ms. The first guess was Go's collector, but
traces of a later drain showed no audio goroutine waiting more than 10 ms in the runtime. It has not recurred since the servers' audio
threads went to -10. At -8 the lost server's addresses moved after 300 and 353 ms, against 205 to 226 at -4 and -6, so the shares stay at -6.

The lab's lateness is the narrowest margin. In the last run, 15% to 54% of the machine was idle at the same load.

## Tests against Kamailio on a busy machine

Four copies of the package on two cores beside 14 spinning shells failed 4 times in 28, and more often beside a full-size run.

| Failure | Cause |
|---|---|
| 404 for a registered phone | Kamailio counts expiry in whole seconds, so an 8 s binding could lapse before its refresh at 7.2 s. With 2 s it failed every time. It now keeps bindings longer than it says, and a test on a virtual clock pins the refresh. |
| Stale audio | Presumably two rtpengine threads reordering a stream. It has one now. |
| An end heard little | It had held a new call at once, so its partner had sent little. |
| A gap still open at a hang-up | rtpengine was starved for up to 333 ms. The limit for such a gap went from 200 to 800 ms, the one check that is looser. |
| Anything, when the endpoints were late themselves | Such a play is void, as in the lab, and is repeated up to three times. They still fail when starved for seconds in all four. |
