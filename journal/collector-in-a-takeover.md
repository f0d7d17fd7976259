# Where the worst call's silence goes

## The problem

After a machine's loss in `harborline` the addresses were held at 40 to 50 ms, and the median end was silent for about 40. The worst was silent for 140 to 240, and [seemed worse at level 1](cost-of-level-1.md).

## What we found

A run with 5 servers and 2,700 calls on 12 cores had 122 ms. Its gaps were sorted by their address, and laid beside a `perf record` of all processes.
Three heirs had most of their audio back by 50 ms. The fourth relayed nothing from 45 to 85 ms, for its own calls either. Go's collector ran in it for just that time, and the one sample of its audio thread was inside an allocation, for a parked packet.

That is no chance. An heir adopts thousands of connections and every survivor copies its marks to a new backup, which uses up the 48 MiB of room that a server's heap has. The runtime then makes each goroutine that allocates help with the marking.
At full size, 3 to 7 collections followed each loss in the 11 survivors, in every build, and most took 30 to 130 ms.

## Options

| Option | Verdict |
|---|---|
| Park packets in memory that is set aside | An SRTP end's first packet still allocates its ciphers, and the loop that reopens anchors would still help. Not built. |
| Raise `GOGC` when a server is reported | The change stops the world, at the worst moment. Not built. |
| More room at all times | It makes the collision rarer, and every server larger. Not built. |
| **The node starts its collections itself, and none for 1.5 to 3 s after a fence or a move** | Chosen. The runtime's own limit lies 256 MiB further off, so a burst does not reach it, and a goroutine owes little help in any collection. |
| Also put off the adoption of connections and the new backups by 60 ms | 81 and 103 ms, which is no gain. Not kept. |

## Results

`harborline` with seed 280501, a warm-up of 24 s and only its first fault, on a virtual machine with 32 AMD EPYC cores. The builds took turns, and differed only in the collector.

| | The runtime's collections | The node's |
|---|---|---|
| Worst silence, ms | 182, 123 | 100, 98, 88, 87 |
| Its p99 | 115, 99 | 70, 81, 78, 72 |
| Worst gap of an untouched call | 190, 129 | 74, 101, 63, 89 |
| Gaps over 60 ms without a lost packet | 5,378, 3,492 | 157, 571, 11, 151 |
| Worst silence in the runs whose cores waited 50 s or more for their host | 424 | 195, 85 |
| Peak memory of a server that is no member, MB | about 250 | about 300 |

The price is that memory, and up to 200 MB more in a member. A collection that is under way when a server dies still runs.

## What is left

These are the times in the four calm runs, from the fault:

| ms | |
|---|---|
| 25 to 33 | The lease has ended, and the heirs have opened their first anchors. The median anchor is open by 36. |
| 27 to 33 | The first ends hear again. |
| 40 to 48 | The median end does, with its next packet. |
| 57 to 85 | The last does. It has lost two packets, which reads 60 ms, and its third is up to 40 ms late. |

So the floor for this lease is 60, and the rest is a full machine. On 12 cores the takeover raised the load from 6 cores to 10 or 11 for over 100 ms, and the worst silence was 76 and 72. At full size there are not that many to spare,
and the audio threads' longest passes took 25 to 46 ms, of which they ran for less than half.

A freeze was not improved: 190 and 219 ms, against 106 to 207 in the other builds' calm runs. It came 7 s after the loss, and was not traced.
