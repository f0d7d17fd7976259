# Audio on a machine with no idle core

## The problem

With all of Harborline's audio on one 32-core machine, calls that no fault touched had gaps of 250 to 700 ms. The relays took 11.3 cores, of which 3.4 were the simulated phones' receiving,
which veth does on the sender's time. [Making them cheaper](audio-engines.md#a-second-round) was half of the answer. The other half was that they waited for cores behind the store, the calls and the collector.

## What a relay's thread waits for

We logged each pass over 30 ms with its thread's CPU time and its time in the kernel's run queue, and took Go traces of takeovers. The runs had 4 servers and 2,300 or 3,100 calls on 8 cores.

| Guess | Found |
|---|---|
| The collector stops the world for long | 3 to 22 ms, every second or two. Not the main cause. |
| A preempted goroutine queues behind hundreds of others | At most 26 ms, behind 5. |
| Locks that ordinary threads hold | Up to 20 ms, a few times in a takeover. The two that audio could do without are gone. |
| **The kernel's run queue** | In the worst passes a thread waited up to five times as long as it ran. An heir whose load had just grown still had one thread, for 200 ms. |

## What was done

The threads had been locked to their goroutines. The runtime preempts a goroutine that has not been through its scheduler for 10 ms, even one that only waits in system calls. A locked one then gets its processor back
only once another thread has run, and that is an ordinary thread however high its own stands. So the goroutines are no longer locked, and `priority.Escort` raises whichever thread each is on.

An heir doubles its threads when it takes an address, and any relay does after one window of 20 ms without rest. Three seeds, alternately, 2,300 calls, the busiest server lost:

| | Gaps over 60 ms from then on | Worst gap of an untouched call, ms |
|---|---|---|
| 5 steps of niceness ahead; threads added after two busy windows | 2,259, 3,198, 1,763 | 91, 97, 150 |
| **10 steps; threads added at once** | 622, 692, 1,371 | 78, 98, 145 |

Long gaps became fewer, and the worst did not move. The two changes were not measured apart. Only one thread for every two cores is put ahead, so that a flood of packets cannot starve the calls and the store.

## A second look

We logged every pass over 25 ms again, at full size on 24 cores, which is too few. There were 131, of three kinds:

| Kind | Longest, ms | Done |
|---|---|---|
| The thread was not ahead at all | 145 | Fixed. While a preempted goroutine waited, another escorted one could use its thread and leave it ordinary. Back on the same thread, the first saw nothing to do. |
| It was ahead, and got a quarter of a core | 90 | Nothing. We take its rivals to be the other raised threads, the lab's among them. |
| All of a server's threads stood still, neither running nor queued | 49 | Nothing. That is how the collector's stop looks when it waits for a starved thread. |

The lab itself ran 431 ms late in that run, so some of its 335 ms gap was never the relay's. Two more ideas were built and taken out:

| Tried | Result |
|---|---|
| `runtime.goyield` every 4 ms, so that the runtime never preempts audio | A goroutine changed thread no less often: at most 160 to 175 times in a run, against 89 to 140. |
| A slice of 0.5 ms, so that a waking thread takes its core at once | Beside a busy loop at 700 calls, the median added p99 of nine runs fell from 2.5 to 1.8 ms. At 4,000 calls on a shared machine it was 4.1, 4.3 and 5.7 against 1.3, 1.8 and 8.6, and about 11 in another set. A pass is then longer than its slice. A slice of 2 ms was no better there. |

With 3,000 calls on 4 servers and 8 cores, the worst gaps of untouched calls were 92, 32 and 48 ms at 816a05c, and 32, 47 and 39 with [cheaper audio](audio-engines.md#a-third-round), the fix and the short slice.
Just before the fix they had been 90, 85 and 55, so the host's other work moves this figure as much as we do.

A process of its own would free audio from the server's collector and scheduler. It was not built: every order would cross to it, and the traces put most of the wait in the kernel.
