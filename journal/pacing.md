# What a call costs around its steps

## Problem

The aims are 10,000 set-ups a second on 6 cores, 0.55 ms of CPU a call on all nodes, and one server six times as fast on 8 cores as on one.
**All three are missed, and by far.** This entry covers system calls, wake-ups, the ledger, the relay's ports and the collector. It leaves out parsing, encoding and the steps themselves.

## Method

`bench/calls -scenario bench/calls/provider.yaml`: three nodes, all members, on two cores each, with `perf record -g` on the nodes.
The virtual machine has 32 cores, and other work kept its load between 14 and 40. One setting's CPU per call drifted by 10% within a run,
so **no difference below 5% here is established**. Changes were switched on and off in a running cluster ([the patch](../experiments/pacing/README.md)), for 3 s each.

## The profile

At 1,600 calls a second, 3.4 ms a call and 24 context switches a call, before the packet ring's filter and the new encoder:

| Part | Share of CPU |
|---|---|
| The call loops; about half is steps and their encoding | 34% |
| The ledger: applying 4, the log's file 3.7, snapshots 1.4, connections 9.4 | 18.5% |
| Reading, parsing and screening SIP | 9% |
| Audio threads, woken by signalling | 8% |
| Go's scheduler and monitor | 7.5% |
| Links between servers, with the standbys' copies | 7% |
| Sending datagrams | 5% |
| Marking and sweeping | 3.3% |
| The archives; 3.8 to 4.6% once they hold 90,000 records | 2.2% |

Allocation is 8%, spread over these. Setting timers is 0.3%, so a timer wheel was not built.

**Our wrong guess** was that batching would gain a fifth, since the kernel's task switch and wake-up were 20% of all samples.
Part of that was the audio threads, and part the idle time of nodes that were not yet full.

## Batching

CPU per call in µs, three turns each. At 1,400 calls a second, with the ring's filter:

| Change | Turns | Mean against none | |
|---|---|---|---|
| None | 3,135; 3,285; 3,464 | | |
| A busy link writes every 2 ms | 3,142; 3,147; 3,257 | -3.4% | Kept. Set-up's median did not grow. |
| Datagrams are sent every 2 ms | 3,309; 3,283; 3,323 | +0.3% | It saves the benchmark's phones a fifth, and us nothing. |
| Datagrams are read every 2 ms | 3,371; 3,190; 3,176 | -1.5% | |
| The ledger's reads wait for a group of writes | 3,219; 3,454; 3,211 | 0 | It would delay a takeover's reads too. |
| `sendto` as a raw system call | 3,219; 3,466; 3,350 | +1.5% | |
| All five | 3,009; 3,019; 3,247 | -6.2% | Set-up's median grows by 7 ms. A fourth turn, under `perf`, took 3,514. |

At 1,800, with the links paced and the new encoder:

| Change | Turns | Mean against none |
|---|---|---|
| None | 2,992; 2,759; 3,092 | |
| Datagrams both ways, and the ledger's reads | 2,759; 2,559; 3,001 | -5.9% |
| The archive collects every 100 ms, for a shorter tail | 2,894; 2,938; 3,166 | +1.8%, and the same p99 |
| Steps are gathered on two cores too, for the caches | 2,694; 2,918; 2,855 | -4.3% |
| Fewer batches for the ledger, and its reads | 2,809; 3,005; 2,581 | -5.1% |
| All of these, last in the run | 2,494; 2,553 | -14%, but not in turn with the others. It is worth a second trial. |

Only the links are paced. A server passes 500 datagrams a second long before it is short of CPU, so pacing those would slow ordinary set-ups
for a gain that is barely above the noise. A link is paced only past 500 writes a second, and a takeover lifts the pace for a second.

## Work that was removed

| Change | By itself |
|---|---|
| Routes are two generations of maps without pointers | With 360,000 routes, forgetting held the call loop for 48 to 51 ms each minute, and now for 0.003. A collection took 22 to 26 ms, and now 1.5 (`BenchmarkRoutesOfABusyServer`). |
| A busy log may grow six times as far between snapshots | Snapshots were 1.4 and 3.1% in two profiles. It costs up to 300 MiB of disk, and a longer replay at a restart, which we did not time. |
| Free ports are found in a bitmap | Allocation was 1.0%, nearly all in 256 probes of ports that rest. |
| The relay's sweep makes no report for a resting anchor | The sweep was 0.7 to 1.3%. |
| The ledger and the links use their buffers again | The ledger's were about 0.7%. |

The last four are shares of profiles from before, and so upper bounds. Each is too small for this machine to show.

All that was kept, against the same build without it, in turn, at 1,800 calls a second for 15 s:

| | Before | After |
|---|---|---|
| CPU per call, µs | 2,629; 2,811; 2,924 | 2,611; 2,874; 2,722 |
| The phones' own, which shows the machine's speed | 635; 660; 666 | 666; 714; 689 |
| Set-up p99, ms | 193; 295; 748, with 1,194 calls refused | 196; 371; 234 |
| Worst silence in `small-server-loss`, ms | 65; 66; 64; 64; 69; 102 | 83; 79; 199; 74; 68; 65 |

That is 2% less CPU, or 7% relative to the phones. The silences do not prove that a takeover is no slower. In the run with 199 ms, calls had a gap of 83 ms three seconds
before the fault, and the loss was reported only after 157 ms. We take that for a lease which had grown.

One of two longer runs at 1,800 had **two takeovers without a fault**, 1,397 refused calls, and 65 records that failed the benchmark's check, which allows for no takeover.
The one that it printed was 225 ms short. The logs were not kept, and the cause is not known. The other run, of 50 s, was clean.

## Where that leaves the rate

At 46dbfd8b, which also has the new parsers. Each row is one run, of 3 or 5 s at each rate, with no failed call at the rates shown.

| | Calls a second with p99 under 100 ms | Under 500 ms | CPU per call there, ms |
|---|---|---|---|
| Three nodes on 6 cores | 1,000 | 3,000 | 1.81 |
| One server on 1 core, with the members elsewhere | 400 | 800 | 1.23 at the server |
| The same on 6 cores | 2,000 | 2,500 | 1.53 |

So six cores carry about three times as much as one. Eight were not measured.

## The roofline

The aim allows 600 µs a call. Here the kernel's `sendto` alone takes 100 to 120, the three archives 70 to 120, and applying the saves on three members 120 to 140.
A read that misses the caches takes 220 to 280 ns, so the aim is some 2,400 of those. A call made 1,676 allocations, each in memory that has gone cold since the last collection.
The profile is flat for that reason: a look-up in the ids of ended calls takes about 1 µs for each generation.

So the remaining bottleneck is how much memory a call touches. The tail is the collector's: a cycle takes 110 to 140 ms of CPU, and nearly fills a two-core node for 200 ms.
Of 205 MB that are live, 30 are anchors, mostly resting ones, and the most numerous objects are the ledger's strings.

## Not built

| Option | Why |
|---|---|
| Owners sharded by call id | With two cores a node, the loop uses under half of one at 1,800 calls a second, so it gains the 6-core rate nothing. One server on 8 cores does need it. Routes, replays, orders, standbys' copies, outages and attended transfers all cross shards. |
| Steps on workers while the loop goes on | `guarded` is now the one way into a call, so it could wait for a step. But the effects stay serial, and they are the limit. |
| Fewer messages for a hop | All links together are 6% now. |
| Huge pages for the heap | In a trial a miss took 175 to 190 ns. But filling 512 MB once took 893 ms in place of 22, and such a stall would reach the audio. |
