# When a cluster has less processor time than its calls need

## Problem

[Starved clusters lost saved calls](bugs/starved-cluster-loses-calls.md), but the phones had starved with them, so no run said whose fault that was. The question was the least processor time with which no saved call is lost, against what those calls need.

## Method

`test/repro/gray-starved-cluster-loses-calls` keeps four servers and three members with 600 calls on three cores, and the endpoints on two others. For a minute, real-time loops leave the nodes only a set amount of those cores. New calls keep coming, and a server is lost.

We first took the nodes' use of an idle machine for their need. That was wrong: they used 1.83 and 1.99 of two cores, and lost no call with 1.39, since batches grow when time is short.
So the need is measured with `--calm`, where no call comes or goes and nothing fails. With all the changes below, **97% of the audio came with 1.7 cores**, and 84% with 1.4. The need is thus about 1.7 cores, of which the idle nodes are a large part.

These virtual cores vary much in speed, and each figure is one run.

## What went wrong, in the order found

| Cause | How we knew | Change |
|---|---|---|
| A late relay dropped all that other servers had sent, fresh or not, since bundles had no arrival time. | Single calls heard nothing for 14 s while a quarter of all audio came. | The kernel stamps bundles, and only old ones are dropped. |
| A relay that had no rest added threads, of which half are ordinary ones. | Reading | While its threads get under a third of a core, only raised ones work. |
| The runtime preempts the audio's goroutine every 10 ms, to the end of the process's queue. Its raised thread then does other work. | In a trace of the scheduler, the goroutine was on no thread for about two thirds of the time. | For 10 s after it was behind, it yields each millisecond, which keeps its processor. |
| New calls were admitted 128 at a time, and refused after 4 s with their work done. | Reading | A server with 100 streams that has dropped audio for 1.5 s refuses all but emergency calls. |
| **The relay took its own gaps for the ends' silence.** Each call probed its ends, and then sent re-INVITEs, whose ACKs waited for the starved store. | 600 calm calls got 1,500 re-INVITEs in a minute, and most lost calls ended by an end's timer. | A relay that is missing packets reports no stop until it has listened for 200 ms, or for 5 s. |
| **Leases of 30 ms took 39% of the time that was left**, in real time. | A profile with 0.75 cores | Once starvation of 400 ms is common, the lease is 160 ms, with half the renewals. |

A refresh that changes nothing was already answered without a save, so nothing was changed there.

## What each gains

The first four, against the build before them, alternately on a machine that ran six such clusters at once:

| Cores left | Audio that came, before | With the four | Calls lost, before | With the four |
|---|---|---|---|---|
| 0.8 | 37, 39% | 43, 42% | 430, 311 | 378, 390 |
| 0.9 | 46, 43% | 55, 52% | 281, 330 | 232, 278 |
| 1.0 | 42, 51% | 56, 66% | 360, 151 | 324, 116 |
| 1.1 | 58, 54% | 71, 70% | 29, 53 | 65, 126 |
| 1.2 | 50% | 73% | 238 | 78 |
| 1.3 | 72% | 84% | 1 | 1 |
| 1.0, calm | 46% | 57% | 346 | 357 |

**They gave more audio, and kept no more calls.** Calls that had been lost to silence were now lost to timers. That calm calls were lost at all pointed at the probes.
The first two changes alone, and with the refusals, showed no gain in one disturbed run each. So the gain in audio is probably the yield's, and **the refusals' own gain is not shown**.

The fifth change alone, calm with 0.75 cores, cut the calls lost from 500 to 383, and left about 220 re-INVITEs in a minute. With the sixth as well, on another machine:

| Cores left | Of the need | Calls lost, before | With all six | Audio that came, before | With all six |
|---|---|---|---|---|---|
| 1.0 | 0.6 | | 1, 0 | | 65, 77% |
| 1.2 | 0.7 | 71 | 1, 6 | 54% | 82, 75% |
| 1.4 | 0.8 | 10 | 0, 0, 0 | 67% | 87, 96, 87% |

So it lost no call with 1.4 cores, which is 0.8 times what the calls needed for whole audio, and about the need when the machine was at its quickest. The worst silences there were still 6 to 9 s, so an impatient end could hang up. In the runs that we checked, every bill was within its doubt. The lab's judge knows of no starvation, and counts up to four of those as wrong.

## Refusing only where it helps

A rule on lateness alone refuses calls on nearly idle servers whenever a host stalls. So the server must have 100 streams, and a freeze of any length counts as one half second of the three.
At first, lateness without lost audio was enough too. A run of `sites-quarter` then refused 90 calls 5 s after a server's loss. We did not trace those, but made dropped audio a condition.

With 1.5 s of dropped audio as the rule, one server of `sites-quarter` still refused 206 calls before any fault, and `harborline` 1.1% on a host that stalled. The time is now 5 s, by this reasoning and not by a trace of those runs:
a call lasts minutes, so refusing for two seconds takes about 1% off a server's audio, and no end's timer runs out in so short a shortage. Set-ups that are themselves the overload are shed by the admission queue, as before.
We had also suspected this rule for 629 refusals in `bench/calls` at 2,000 a second. It cannot be, since that benchmark sends no audio.

## What failed

- Five steps of niceness for audio in place of ten, to leave the store more: 157 calls lost with 1 core. The host withheld 47 s in that run, so it proves little, and it was not repeated.
- Starving the nodes on two cores. On a slow day they did not get through the warm-up.

## The slack after a common stall

A stall of 1 s that many servers shared put every replacement off by 8 s, for up to half a minute afterwards. Past starvation now counts for 3 s at most. A plain cap would have fenced servers in bursts of 4.5 s,
so a stall that goes on still counts twice its length. The holder cuts down what it tells, so grantors of the last release need no change. `gray-common-stalls-fence-healthy-servers` still passes.

The price shows with half the need or less: with the first four changes, 4 of 10 runs with at most 0.9 cores had one false takeover, against 1 of 10 before. Those runs lost hundreds of calls either way.

## Claims go first

A lost server's calls were claimed after 7 to 13 s. The list and the claim were already urgent, in the loop and in the store. But before it claims, an heir asks each holder whether a connection still has a message of the lost owner's. That question, its answer at the holder, that answer at the heir, and the timer of each round all waited in the loops' ordinary queues.

The three messages are now hurried. The timer of 40 ms still waits its turn, since it leaves the loop to the anchors' orders, but a second one goes ahead of everything after 250 ms.
With loops that are 400 ms behind, the simulation's claim followed the fence by 480 ms, and now does by under 400 ms (`TestAStarvedHeirClaimsAheadOfItsOtherWork`).

## What is left

- Saves take 3 to 9 s.
- We read two of the calls that were still lost. One was placed as the starvation began, and fell silent just after its answer; its anchor probably waited for a save. The other was a carrier's request to the lost server, which no heir answered in 32 s.
- Audio still shares the collector's stops with the rest of its process. Those lasted up to 240 ms in a trace. Only a process of its own would end that.
