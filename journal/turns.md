# A call loop that works in turns

## Problem

A call cost 3 ms of CPU on three nodes, and no part of that was large. Work that was removed came back as wake-ups: a batch formed only
while a goroutine was behind, so a quicker stage made smaller batches. [Pacing each stage by itself](pacing.md) had gained 6% and added a wait at every stage.

## Design

A loop that runs 5,000 functions a second is busy (`base/loop/turns.go`). It then takes one turn every 2 ms:

1. One goroutine reads all SIP sockets with `recvmmsg`, parses and screens, and then starts the turn. Refusing an overload thus stays off the loop.
2. The loop runs all that waits.
3. Each output that was used is flushed once: the datagrams with `sendmmsg`, each link, the ledger's usual lanes, and the loops of the lamps and the registrar.

A quiet loop holds nothing back. A hurried function runs between turns, and a takeover lifts the turns for a second. A long turn flushes every 4 ms.
If the loop or the reader is stuck, a timer releases the outputs and the loop after 10 ms. The gate is asked when a datagram is queued, and again for each system call of up to 16.

Turns only delay inputs and outputs that already crossed between goroutines. So there is no new order of events, and the simulation is unchanged.

| Option | Why not |
|---|---|
| Busy by `priority.Pace`'s rule of 500 wake-ups a second | By our estimate 30 calls a second reach that, and would wait for no gain that matters. |
| The loop reads the sockets itself | A loop that is behind could no longer refuse new calls, and would lose the second core for parsing. |
| Reader and loop each sleep until the beat | The loop would often begin before the reader has posted, and each datagram would wait a beat more. |

## Method

The virtual machine was full of other work, and its host withheld time. One build's CPU for a call varied from 2,295 to 2,747 µs between runs of 6 s, so **alternating whole runs cannot show less than 10%**.
Two methods can. In *slots*, a running cluster switches between settings every 500 ms for a minute, and the median slot counts. In *pairs*, two clusters run at once on the same cores.
`bench/calls` had three nodes on two cores each, and its phones shared those six cores.

## What each change gained by itself

| Change | Method | Without | With | |
|---|---|---|---|---|
| Turns, with the batched socket | Runs at 1,200 calls a second, µs a call | 3,356; 3,413; 3,266 | 2,893; 3,171; 2,991 | **-10%** |
| | Set-up p50; p99 in those, ms | 23 to 26; 91 to 99 | 33 to 36; 78 to 92 | **The median is 10 ms worse.** |
| Turns, on a socket that is batched anyway | Slots at 1,500 | 2,476 | 2,216 | -10%; the median goes from 33 to 41 ms |
| A busy leader confirms reads as a group starts | Slots at 1,500, twice | 2,254; 2,432 | 2,216; 2,319 | -2 and -5%, which is within the slots' quartiles; the median grows by 0 to 3 ms |
| The loop's timers in a heap of its own | One set and cancelled among 20,000, ns | 565; 540; 553 | 193; 180; 213 | Two allocations fewer too. It is 4 µs a call, and too small to show in a cluster. |
| A link reads frames into one buffer | | | | Not measured. It removes about 18 allocations and 3 KB a call. |
| The mark of a keep-alive's answer waits up to 80 ms for another | Pairs, 400 keep-alives a second over TLS on four servers, ms of CPU a second | 1,276; 1,501 | 1,183; 1,355 | **-7 and -10%**, with the same median set-up |
| A quiet reader waits in Go's poller | Pairs, 1,000 keep-alives a second over UDP | 770; 1,319 | 751; 1,247 | -2 and -5%. It undoes a loss that the turns had brought. |

## What must not get worse

| | 5cdc119e | With turns |
|---|---|---|
| Set-up p50 at 50 calls a second, ms | 6.7; 6.0; 6.3; 5.7; 8.7; 5.6 | 6.4; 6.3; 5.2; 7.0; 6.9; 5.4 |
| Its p99 | 18; 14; 11; 17; 21; 92 | 17; 17; 16; 17; 17; 43 |
| Worst silence when the busiest of three servers is lost at about 450 calls a second, ms | 64; 204; 204 | 65; 69; 86 |
| Set-up p50 in those runs | 15; 29; 21 | 23; 26; 35 |

The two silences of 204 ms had a lease that had grown on the stalling host, so they show no gain. The last three runs of the first two rows, and the last two rows, are of ac2e4ccf, which has other changes too.
One run of 12,000 TLS phones had a false takeover while they booted, before the change to the marks. Its nodes' logs were not kept, and the cause is not known.

One series seemed to show a nearly idle cluster's CPU rising from 24 to 29 ms a call, at 50 calls a second. That did not repeat.
Run at once, 5cdc119e took 27.7, 25.7 and 29.0 ms, the suspected 3f1b4407 took 26.8, 23.1 and 27.9, and a build with all of this entry's changes 25.4, 24.5 and 26.0.
Run in turn, the first took 27.2, 28.5 and 29.1, and the last 23.7, 27.0 and 23.8. Its third run had two takeovers without a fault, on a machine with a load of over 60.

A separate comparison of turns alone at 1,500 calls a second, with the phones on cores of their own, gave less: 3,092, 3,329 and 3,454 µs against 3,030, 3,185 and 3,078. The median set-up went from 21 to 37 ms to 42 to 53.

## What failed, and wrong guesses

- **We expected 20% from turns, as the trial patch gave, and got 10%.** That patch also paced the other loops by 8 ms and was measured on another machine. We did not find which part of the difference is which.
- **`priority.Bell` for the quiet reader.** Each wait gave the processor up and woke another thread. In `sites-quarter` the scheduler's share rose from 2.4 to 6.1% over a span of commits that had this.
  Now the sockets are in an epoll of our own, which Go's poller watches only while the loop is quiet.
- **Raw system calls on TCP** ([the patch](../experiments/turns/README.md)). Slots gave 2,216 against 2,173, and 2,319 against 2,343. Pairs, with the marks' links too, gave -1% twice. The monitor's 50 µs a call do not come from there.
- **Marks that wait 25 ms** took only a fifth off the marks' CPU. We had forgotten that each of a server's four addresses has links of its own, so few marks met.
- Other settings, in slots at 1,500 calls a second:

| Setting | µs a call | p50, ms | As shipped, in the same run |
|---|---|---|---|
| A beat of 1 ms | 2,396 | 51 | 2,319; 51 |
| A beat of 4 ms | 2,334 | 61 | |
| 125 groups a second in the ledger | 2,271 | 60 | |
| 500 groups | 2,496 | 52 | |
| A batch may follow another after 1 ms | 2,183 | 41 | 2,216; 41 |
| Three processors for Go, in place of four | 2,106 | 47 | |

A profile-guided build was not tried on this loop. It gave 5% in the earlier study, but every build and test would compile the tree once more.

## The roofline, and what stands in the way

5,000 calls a second on six cores allow 0.8 ms a call. With turns alone, at 1,200 a second, `perf` gave 3,099 µs:

| Part | µs a call | Grows with |
|---|---|---|
| Steps, owner, anchors, encoding, parsing, screening, trace and lamps | 1,224 | Calls |
| Applying on three members, the archive and the collector | 318 | Calls |
| Datagrams, of which the kernel's sending is 109 | 146 | Calls |
| Raft's messages, its log, and the ledger's client | 593 | Mostly beats and groups |
| Go's scheduler and monitor | 283 | Mostly beats and groups |
| Links' reads and writes | 131 | Mostly beats |
| Wardens, etcd, audio threads and the rest | 405 | Time |

The last four rows are 1.7 cores here. If they stay at that, they are 340 µs a call at 5,000 a second. **The first three are 1.7 ms at any rate, twice the whole allowance**, and no batching touches them.
So the rate now depends on the call's own work. A longer beat and fewer groups gain 2% at most, and cost 10 ms.

What is left in the rest is the task switch, which is dear on a virtual machine (291 µs a call in `__schedule`). Each message between nodes still wakes a reader through Go's poller, and Raft has a goroutine for each stage.
Reading the links and the ledger's answers on the beat would remove some of those. The marks still cost a write and a wake-up each way for each of three backups, and one link for all of a server's addresses would let them share that.

The price is the median set-up of a busy server, which waits for about six beats. The threshold counts functions, so a server with 150 to 200 new calls a second pays it while it still has CPU to spare.
A threshold on the loop's own CPU time was not tried.
