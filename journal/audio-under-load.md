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

A process of its own would free audio from the server's collector and scheduler. It was not built: every order would cross to it, and the traces put most of the wait in the kernel.
