# 8,000 calls, twelve servers and their phones on one machine

## Problem

The first full-size run showed no logical fault and was void: the lab ran 14 s late. 8,000 calls are about 790,000 packets a second
each way, and every packet crosses the kernel four times. The machine (32 virtual CPUs, AMD EPYC) was full, with 150 to 300 runnable
threads and 300,000 or more context switches a second. The profile was flat: relays 38%, endpoints 35%, Go's scheduler and task
switches 13%, the store and SIP 10%.

This page is about the first attempts. [The lab's audio path](lab-audio-path.md) has what made `harborline` pass.

## What was tried

Each line is one run with a shortened warm-up unless it is in the table of full-size runs, so differences of a few tens of percent
mean little.

| Change | Result |
|---|---|
| `GOMAXPROCS=4` everywhere, before the changes below | Still 7 s late |
| The same, with each process pinned to two cores | Still 6 s late. The wrong guess was that migrations caused the cache misses. |
| Relay: load measured in CPU time, a longer tick when starved, raw waits | 1.2 s late |
| Endpoints: a 4 ms tick, and whole frames sent on the bridge | 0.8 s late |
| Endpoints 8 steps of niceness ahead of the nodes, not 3 behind; logs decoded after the run | 40 ms late, but the nodes starve: worst silence 1,349 ms, and the relays shed 5% of packets as stale |

With the endpoints 4 steps ahead, on an otherwise idle machine:

| Variant | Worst silence, ms | Packets lost | Lab late, ms |
|---|---|---|---|
| Nothing else | 782 | 4.5% | 223 |
| **`GOMAXPROCS=4`** | 535 | 1.1% | 66 |
| That, and raised relay and call-loop threads | 472 | 0.7% | 208 |
| That without the raising, but a relay tick 6 ms longer and `GOGC=400` | 496 | 1.2% | 119 |
| The longer tick and raised threads, without `GOMAXPROCS` | 530 | 1.0% | 365 |

`GOMAXPROCS=4` was chosen: it changes nothing in the server, and is what a node on a small machine has anyway. The plan had been to
put nodes ahead of endpoints, to protect their leases. That only makes runs void; the renewals' own threads are still ahead of both.

The machine remains full. Calls that no fault touches have gaps of 200 to 700 ms, so a run with all audio on one such machine shows
whether calls, records and re-INVITEs are right under overload, and overstates every time. It cannot show a drain gap under 200 ms.

## Every full-size run

12 servers, 60,000 phones, 8,000 calls, seed 1. "Shared" is a machine that was also compiling and testing. In no run was there a second
owner or a duplicate record. Shortened runs for profiling are only in the tables above.

| Scenario | Commit | Machine | Verdict | Calls owned | Worst silence, ms | Why not a pass |
|---|---|---|---|---|---|---|
| server-loss | cbef5bb | shared | void | 815 | 3,526 | Lab 14.6 s late; a false takeover; calls still being set up at the end |
| server-loss | 5788095 | idle | void | 799 | 756 | Lab 6.1 s late |
| server-loss | before 7943371 | shared | void | 807 | 780 | Lab 1.6 s late |
| server-loss | 7943371 | shared | fail | 825 | 1,349 | Silence: starved nodes |
| server-loss | c3a02e3 | idle | **pass** | 832 | 944 | |
| leader-loss | c3a02e3 | idle | **pass** | 1,185 | 472 | |
| fixed-addresses | c3a02e3 | idle | fail | 844 | 1,461 | Silent carrier ends paced behind ends that had audio; 28 stuck ends; 1 dialog error |
| fixed-addresses | 856d27d | shared | fail | 835 | 6,680 | 1 call lost to a phone's own pending re-INVITE; the rest up to 3,586; 2 stuck calls; a 403 passed on |
| fixed-addresses | 7ca73a4 | idle | fail | 834 | 1,309 | Silence; 1 stuck call; a 403 passed on |
| last-server | 7ca73a4 | idle | fail | 7,197 | under 5,000 (p99 2,336) | No call lost. 326 TCP or TLS ends without a re-INVITE, 294 calls without a record; 271 refusals, a limit that the scenario has since dropped because a full server must refuse |
| harborline | 856d27d | shared | void | 765 | 906 | Lab 1.4 s late; drain gap 483; 87 stale packets in the drain; 1 missing re-INVITE |
| harborline, audio on the first server and 15% of the rest | f47b2f8 | shared | fail | 788 | 493 | Drain gap 319, in a stall that untouched calls shared; every other figure kept |
| fixed-addresses | 19985c5 | shared | fail | 877 | 12,975 | 1 call lost to a phone's own pending re-INVITE; of the other 1,071 silenced calls, 114 over 1 s and the worst 1,652 |
| boot-storm, audio sampled as above | c048cb1 | shared | void | 759 | 1,405 | Lab 1.6 s late. Booting took 7.5 s at the median and 24 s at worst; 7,144 bystanders reconnected; 17 missing re-INVITEs; 1 dialog error; 1 stale packet |
| cascade, audio sampled as above | 1fc9150 | shared | not_run | 818 | 881 | Only the sampling: every figure was kept through four losses |
| bursts, audio sampled as above | 1fc9150 | shared | fail | 781 | 739 | Drain gap 351: after 20 s the drained server still held its four addresses, and was stopped; every other figure kept |

`all-transports`, `lossy-phones` and `rolling-restart` have not been run.

With fixed addresses, a phone whose own re-INVITE is on its way to the dead address answers ours with 491 until its transaction
times out, 32 s later. At 0.1 refreshes a minute that cost one call in two of the four runs. The scenario keeps the refreshes.

## Later runs, and a fault that only a full machine showed

With all audio and fresh seeds, dbb8d32 against `baseline`, alternately on an otherwise idle machine whose host was not always quiet:

| | Verdicts | Worst silence, ms |
|---|---|---|
| `baseline` | void, pass, pass | 2,047, 585, 616 |
| dbb8d32 | **fail, fail**, pass | 434, 622, 414 |

Both failures were stale actions, 1 and 5. Their reports were not kept, but `harborline` at 851767c had 45 packets of audio that 10 newer ones had overtaken, some before any fault. Reading the relay showed a way: when it changed its number
of threads, one that was descheduled could still hold a lane's packets while another sent newer ones. A lane now waits until its last thread has sent, and an anchor drops a packet that 8 have overtaken.
The same comparison at 3e11889 passed three times on each side: `baseline` 684, 737 and 913 ms, against 623, 518 and 536. Median silence went the other way, from 84 to 87 ms to 90 to 111.

Under today's lab, which costs a third less, the same comparison at 14ec3b7 gave 427, 328 and 488 ms for `baseline` against 306, 207 and 209, with fresh seeds, and all six passed. So part of what had looked like the server's silence was the lab's.
