# A lease of 30 ms

## Problem

The worst silence had stalled near 220 ms, and 150 of that was the lease. [It was 160 ms](lease-length.md) because renewing and granting shared Go's scheduler and collector with calls and with etcd.
A raised thread does not help while the collector has stopped its process, or while it queues for one of Go's processors.

## The roofline

Packets are 20 ms apart, so a silence is the larger of two things, plus the audio's usual lateness of 5 to 15 ms:

- 20 ms for each packet lost, and 20 more. Packets are lost from the death until they are kept for the heir.
- 20 ms, and the time from the death until the heir's anchor is open.

A lease under 40 ms loses two packets, which reads 60. With a lease of 30 ms, a durable write of 7 and a reopening of 5, the second term is 62. So **about 70 is the floor for this lease**, and a shorter
one gains nothing until it is under 20 ms and loses one packet.

## Options

| Option | Verdict |
|---|---|
| A shorter lease in the same process | Lapses under any load. It is kept as `experiments/leaselength`. |
| Real-time threads in the same process | Go's runtime spins while it waits for other threads, so it would starve them. |
| One small process for holder and grantor | A warden ends with its incarnation and a grantor must not, since a restarted one assumes the longest lease. |
| **A process each, with all threads real-time** | Chosen. Each has one goroutine and a heap of 2 MB. The server shares only the deadline and a pulse with it, in one page of memory. |
| The kernel's deadline on a second thread, as before | A wake-up more for each renewal. The server's excuses already cover a warden that waits for the kernel. |
| A second holder in the server, for when the warden is late or dead | Two sources of verdicts to merge. |
| **The server excuses a late warden** | Chosen. It is the old warden's trick with the roles changed, it grants nothing, and it also bridges the 60 ms that a restart takes. |

The warden renews while the audio thread has run within 640 ms, which is as long as it used to excuse a stalled server.

## How often to renew

I began with eight renewals a lease, so that lost datagrams would not matter. An idle node of three then took 0.42 of a core against 0.29 before: the warden 0.14 and the grantor 0.09.
The profile showed wake-ups and sends, not encoding. So there are now four, and a renewal that a majority has not answered in time is repeated every 2 ms, which gives more tries before a lapse than eight did.
The two processes then took 0.09 and 0.07, and the node 0.33. That is **more than before**, on a crowded virtual machine where a wake-up is dear.
On a virtual clock, five minutes at 1% and at 5% loss have no lapse.

The processes are not free of garbage. The nftables library makes about 3 MB a second, and a collection takes 2 ms. Assembling the netlink messages by hand would end that. I let the heap grow fivefold instead, so that it happens every two seconds or so.

## The kernel's tick

The gate's relative timeout is in ticks of 4 ms, counted from the last tick and rounded down. That took up to 8 ms from a usable 27, while the process still believed the gate open.
The timeout now includes the part of the tick that has passed, and the process treats the gate as shut one tick early. A renewal may be 15 ms late.

## Following the delays

The setting is only the least. A slow renewal lengthens the lease for seconds, as before, and a second, longer memory keeps it up for ten minutes. A new server starts at 160 ms, so a distant one never has a lease too short to be granted.
On a virtual clock, members 5 to 100 ms away in each direction cause no lapse.

Three virtual machines of two cores ran 60 calls for 30 minutes with 1% loss between them, beside three with 5ba84b4:

| | 5ba84b4 | 2dc3108 |
|---|---|---|
| False takeovers | 0 | 0 |
| Times that a gate shut | 0 | 5, for about 45 ms in all |
| Needless elections | 0 | 2 |
| Packets lost, of 9.1 million (nearly all to the 1%) | 17,464 | 18,007 |

So the default is **not quite as calm** there. The loss was not the cause: the waits were 40 ms or more, which is twenty tries. Those machines stall, and the first two gaps came in the first 80 s, when the worst wait
seen had been about 20 ms and the lease was 43. The long memory then kept 1.5 times a wait. It now keeps four times the lateness, which would have been about 60 ms there. That was not run again on separate machines.
No rule can foresee a first stall, so a machine that stalls pays once. The audit saw an idle virtual machine replaced 70 s after its start.

A longer memory has a price too. On a crowded host, stalls in the warm-up had lengthened the victims' leases to 43 and 160 ms by the time of the fault.

## Still open

A boot storm on a crowded host had three false takeovers, and its logs were not kept. One possible cause, [the quick survey](half-failures.md#noticing-sooner), is closed. In a smaller storm at a load of 260 on 20 cores,
a warden waited 250 ms or more and its server's excuses did not come either. I do not know whether it had lost its virtual processor or waited in the kernel. If it is the kernel, the deadline needs its own thread again,
or an excuse should last 160 ms and not one lease. Overload and the rival's fastest setting have not been run side by side.

## A cheap mistake

A server that was fenced while it ran waited 20 s for work, and came back with the lease that had just failed it. It now waits 2 s, four times as long each further time, and asks for twice the lease.

## Wrong guesses

- I expected the lease to lengthen itself under Harborline's load, as the 50 ms lease used to. In five runs on a quiet host, 59 of 60 servers stayed at 30 ms and none lapsed. In a sixth the cores waited 263 s for their host, leases went to 104 and beyond, and the silence was 413.
- I took a grantor's status as proof that it hears the holder. One whose port is blocked still sends its findings, so a silent grantor is now told by the age of its echo.
