# A takeover in a boot storm

## Problem

A server that died while all phones booted left 2.2 to 3.7 s of silence, where it is otherwise 0.2, and two such runs each lost a call. `boot-storm` with 4 servers, 3 members and 800 to 1,000 calls shows the same on 4 cores:
0.7 s with 12,000 phones, 2.7 with 20,000, and 4.1 and 5.4 with 30,000.

In a profile of the storm's first 2 s, the lab's phones took 60% of the cores. Of what the nodes had, more than half went to accepting, parsing and handshakes, and the store got 0.06 of a core. Raised threads did not help:
each still needs one of Go's processors, and queued for it behind thousands of goroutines, as did every hop of a write. The collector stopped the world for up to 190 ms while it waited for threads that had no core. Leases lapsed on servers that the fault never touched.

## Options

Holding back handshakes for a second at each suspicion was already there. It left the accepts, the REGISTERs and their answers. So all new connections, and REGISTERs over UDP, now pass a valve.
It takes a turn every 5 ms through the same queue as everything else, narrows when its own turn comes late, and is at its narrowest during a takeover.

| Valve | Phones | Worst silence, ms | Slowest boot |
|---|---|---|---|
| None | 20,000 | 2,731, 1,730 | |
| Late at 5 ms | 20,000 | 1,164 | Twice as long. With 30,000 the warm-up never finished. |
| Late at 25 ms | 20,000 | 2,706 | Longer too |
| None | 16,000 | 2,778, 1,789 | 8.3, 7.5 s |
| Late at 10 ms, and a waiting REGISTER's copies dropped | 16,000 | 1,025, 998, 815 | 8.7, 8.5, 6.5 s |
| **The same, wider the longer phones have waited** | 16,000 | 643, 974 | 5.5, 6.6 s |
| None | 26,000 | 3,092 (void) | 11.4 s |
| **The same as chosen** | 26,000 | 1,819 | 12.4 s |

I blamed the threshold for the slow boots, and loosened it, which only lost the gain. Phones on UDP repeat a REGISTER that waits, and each copy took a turn and drew an answer.

The version before the last failed at full size, on 24 cores with all audio, where the lab itself ran 4 s late. A machine that is always late keeps the valve at its narrowest: booting took 37 s, and 456 phones of other servers gave up and connected again.
Hence the widening with age. With that, and a quarter of the audio, the silence was 1,002 ms and the boot 7.6 s. The rate of refreshes on two cores did not change.

What is left is still five times the quiet figure. Most of it passes before the fence, in an election and a write among processes that have a third of their cores.

With all audio on 32 cores, alternately and with fresh seeds:

| | Worst silence | Boot | Worst bill | Verdicts |
|---|---|---|---|---|
| 816a05c | 2,628, 2,327, 3,561 | 8.6, 11.4, 8.2 s | 3.0, 3.3, 3.8 s | The first **failed**: a call timed out |
| 506c656 | 1,138, 1,099, 3,346 | 7.5, 7.6, 9.8 s | 1.0, 0.3, 2.9 s | Pass |

In the last run of 506c656 the cores waited 411 s in all for their host, against 26 to 173 in the others.

## The lost call

None of the 20 storms above or the three at 506c656 lost one, so the three that did on older code remain untraced. One had been a TLS phone's request that was never answered. The storms' logs did show [gates that shut under a good lease](kernel-gate.md#a-gate-that-shut-under-a-good-lease),
and in the simulation that loses a call in just this way. It is fixed.

## Starving the nodes and not the judge

A run on a starved machine is void, and its stale audio, stuck calls and missing records may be the lab's. So four nodes were pinned to one core with 4 to 30 raised spinners that came and went, and the lab kept three cores to itself.
Each run had 150 calls with many holds and transfers, a kill, a drain and a machine loss. Silences reached 11.5 s. Four runs had no second owner, stale audio, dialog error, stuck call, or missing or doubled record.

| Seen | Traced to |
|---|---|
| One call billed 19 s too much | A TCP phone's BYE, sent once, seems never to have reached the owner. Reading found three ways, all closed: a lapse was dated by a thread that could lose its core in between; a gate that shut before the lease lapsed took nothing back; and what was kept for a broken link aged away in a suspension. Which it was is not known. |
| Three calls "lost", and bills "off" by 30 to 50 s | Transfers that took longer than the lab's transferor waits. The cluster completed them, and the records agree with what the remaining ends did. The lab takes such a transfer for failed. |
| Bills up to 7 s short | Ends that hung up while there was no majority, billed to their last sign of life. |
| Every record missing and 137 ends stuck, in a fifth run | My scenario left a drained member off and then restarted another, which [waits for it](store-disks.md). The store could not be read, and the judge counts that as missing. |
| Stale audio, in the void run at full size | Each packet shown was under 150 ms old and yet ten behind, so the lab's late phones had sent them in a burst. |
