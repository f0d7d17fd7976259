# How many calls a second, and how quickly

## Problem

The aim is twice the rival's rate on the same cores and at least 2,000 calls a second, each with a durable record, and at most 15 ms added to set-up at p99.

## Method

`bench/calls` starts three servers, all members, in network namespaces with four cores each, or the rival pair on the same twelve. 4,000 phones in 100 uneven tenants
call each other at random times. The busiest server has 40% of the phones. Every INVITE is challenged, both SDPs must lead to a relay, and a call lasts 100 to 300 ms. No audio is sent.
Afterwards each call must have exactly one record, with its parties and a length that fits what the caller saw.

Set-up runs from the first INVITE to the caller's 200 OK. It includes the challenge and the phones' own time, so it is more than we add.
A rate is *sustained* if no call fails and p99 is under 500 ms, where phones begin to repeat themselves.

The figures are from a quiet virtual machine with 32 AMD EPYC cores, on which a synced write takes 0.4 ms.

## The first profile

The cluster carried 2,000 calls a second, with a p99 of 394 ms, and collapsed at 3,000. There the three processes spent their time so:

| Part | Share of CPU |
|---|---|
| The loops that run calls | 26% |
| etcd's apply loops | 17% |
| Marking for the garbage collector | 9% |
| Go's scheduler and monitor | 12% |
| Reading and parsing SIP | 6.5% |
| The archive: SQLite, and the store's listings | 2.3% and 2% |

We expected the store to be the limit. It was the busiest server's loop: 40% of that 26% is a whole core, while each apply loop had about half of one.
Inside the loop nothing stood out. In a second profile, on a busy machine, the call's steps took 22% of it, CBOR 21%, `sendto` 15% and the trace about 6%.

## Changes

| Change | Why |
|---|---|
| Datagrams leave from a goroutine of their own | The sender's thread does the kernel's work. The gate is asked before a datagram waits and again after, and an address is released only when its datagrams have left. |
| A forwarded message is parsed before it reaches the loop, and traced as it came | It was parsed and then printed again there. |
| A tenant is decoded once for each version of the directory | A REGISTER and several steps of a call each decoded it. |
| The archive lists pending records every 500 ms, not 100 | etcd's index keeps deleted keys until a compaction. A listing walks past all of them under the lock that writes need, so its cost grows with the rate times the history kept. |
| etcd syncs its database file every second or 2,000 changes, not every 100 ms | No write applies during that sync. The log has made each durable already. |
| The file is rewritten only when it has been half empty for five minutes | A store that passes 512 MiB drops most of its history, which would at once look like waste, and the rewrite stops writes. This came from reading the code; we did not see it happen. |

They were measured together, so we cannot say what each is worth.

## Results

Three runs of each, before and after in turn, 5 s at each rate. The host was not always quiet: in one run the cores waited for it 3 s in all, and in another 37 s.

| | Before | After | Rival |
|---|---|---|---|
| Highest rate sustained | under 2,000; 2,000; under 2,000 | 2,000; 2,500; 2,000 | 450; 450; 350 |
| Set-up p99 at 2,000 a second, ms | 1,217; 483; 3,609 | 178; 169; 249 | |
| Set-up p50 at 50 a second, ms | 9.1; 8.8; 10.8 | 9.5; 10.4; 10.3 | 4.2; 4.1; 4.2 |
| Set-up p99 at 50 a second, ms | 14.3; 14.9; 23.2 | 15.8; 27.2; 21.1 | 6.9; 6.9; 6.7 |
| Refreshes a second on two cores, nonce reused | 17,385; 14,756; 20,397 | 28,177; 25,510; 32,274 | |
| The same, challenged every time | 9,130; 11,343; 9,923 | 17,400; 15,465; 18,066 | |
| 60,000 cold registrations, one server on two cores, s | 10.4; 9.8; 10.6 | 5.7; 8.9; 5.7 | |
| The same on ten servers, s | | 2.2; 2.4; 1.8 | |

The rival keeps no records, runs rtpengine in user space, and was not tuned for rate: at its limit it used under 3 of the 12 cores. We suspected its linear search of accounts,
but with 400 phones in place of 4,000 it was no faster. We did not find what it waits for.

**2,000 a second was not held for long.** The one longer run failed within its first 30 s: 126 of 60,000 calls got no answer, and p99 was 5.5 s. A lease lapsed and the store's leader was replaced.
The cores waited 72 s for the host in that run, so we cannot say how much of it is ours. Compaction and the expiry of ended calls' heads were never reached at this rate. [Later runs](#holding-the-rate) did better.

**The 15 ms was missed, and the changes did not help.** We had expected the rarer syncs and listings to shorten the tail. It was longer in two pairs of three, on 600 calls a run.
Set-up waits in turn for a linearizable read of the callee's bindings and for two commits. In a profile at this rate half of the CPU is in system calls, much of it waking threads, and little in the call itself.
A nearly idle node uses about one core, so CPU per call means something only at high rates.

## Holding the rate

On a quiet machine, 816a05c and 29ccf13 in turn, three runs each, at 2,000 calls a second for two periods of 30 s. No call failed.

| Set-up, ms | Before | After |
|---|---|---|
| First 30 s: p50 | 76; 54; 54 | 44; 54; 39 |
| p99 | 349; 266; 234 | 163; 191; 153 |
| Second 30 s, with a compaction: p50 | 352; 255; 161 | 73; 79; 59 |
| p99 | 1,672; 1,145; 904 | 565; 432; 380 |
| At 50 calls a second: p50 | 7.9; 9.3; 8.9 | 9.5; 9.1; 8.6 |
| p99 | 12.6; 13.9; 15.1 | 13.3; 14.2; 13.7 |

So the old code held the rate for 30 s too, once the machine was quiet, and its 18 to 22 ms had been the machine's as well. Three earlier runs of the new code at 50 a second had 14.6, 14.9 and 15.5. With the store's files in memory on a busy machine p50 fell to 4.8 and p99 was still 22.

What broke the second period was the compaction. It holds the apply loop for 7.5 ms for each thousand keys, and etcd pauses 10 ms between those, which left a loop that needs half its time just over half. The pause is now 20 ms.
An ended call was also filed under another address, because its anchors had gone, which cost one of its five keys in etcd's index; it now stays where it is. The two were measured together.

**The benchmark's check of the records failed in all three new runs.** A repeated INVITE moved a call's answer 2 to 3 ms later, a fault that had come in with a change to billing and went with the next one. A run of 60 s at 9c7f127, on a machine at a load of 65 to 87, passed the check, with p99s of 252 and 751.

**Longer is not shown.** One run of 90 s at a load of 67, before the two changes above, fell behind in its last 15 s and refused 18 calls. The leader was also the busiest server. Its collector then took 17 s of 30, on an index of some 900,000 keys, nearly all of ended calls.
No run at this rate reached the 110 s after which ended calls' heads expire.

The rival was run again on a busy machine, and is less steady than we had it: for 5 s it sustained 350, 700 and 700, which was the highest rate offered, and for 10 s it sustained 1,000 once and failed at 700 twice.
So 2,000 is twice its best run, not the four times that the first runs suggested.

## Set-up

On the quiet machine a read takes 1.7 ms and a write 2.3, of which the sync is a quarter. A set-up is some 22 hops between processes, and each costs about 0.4 ms in waking threads.

| Idea | Result |
|---|---|
| A carrier's call read its phone's bindings twice, at the holder and at the owner | The first answer now travels with the INVITE. |
| Read the callee's bindings while the challenge is on its way | It would hide one read. Not built: an INVITE that nobody has signed would cost the store work, and only for accounts that exist. |
| Write the log's files with zeros first, so that a sync changes no metadata | 0.31 ms against 0.35 in a trial on such files. Not built. |

In a takeover we found two waits of our own. Claims are urgent and paced, so the urgent queue could stay filled until the last, and no new call or BYE was stored meanwhile: one waited 241 ms. Ordinary writes now ride along from the second urgent batch on.
And a call to a phone on the dying server waited 300 ms for its anchor, however soon that had an heir. It is asked for again at the loss.

`server-loss` cut down to 6 servers, 4,000 calls and 10 s, with 2% of the audio, on 12 cores of a busy machine; seeds 1 to 3, about 300 new calls each:

| Time until the callee rings, ms | Before | After |
|---|---|---|
| p99 | 309; 68; 69 | 527; 32; 57 |
| Worst | 697; 514; 521 | 546; 517; 524 |

We take the calls just over 500 ms for those whose INVITE went to the dead server, and was repeated by its sender after T1; we did not trace them. No server can shorten that. With three of them in 268, as on seed 1, the aim of 300 is missed.

## Where the limit is now

At 2,800 calls a second the call loops take 24% of the CPU and the apply loops 19%. A seventh of the loops' time goes to choosing ports. A freed port rests for 10 s, so at this rate
few in an epoch's share are free, and an allocation can make 256 probes before it takes any port. That cost appears only after some seconds. The probes remain, but the search after them has since been given a bitmap.

## Not done

- **A lazier collector.** `GOGC=400`, in one run, cut p99 at 2,000 calls a second from 394 to 289 ms and CPU by 7%, and still collapsed at 3,000. That is not worth up to two and a half times the heap.
- **Fewer saves.** A call has four: admitted, answered, ended and cleared. The first three each precede a message that promises something. The last two cannot be one, because an heir must
  still send the BYE if the owner dies between them.
- **Several loops in a server.** It would lift the first limit, but transfers, takeovers and the simulation all rely on one order of events. More servers do the same for the cluster.

## One server's loop

A profile of servers that are not members was flat. The call loop had 43% of their CPU, reading and parsing 12%, sending 8%, the collector 8% and links between servers 8%.
So one loop kept a server to about two cores.

| Option | Result |
|---|---|
| Challenge and authenticate on the readers | Built, as part of [admission](overload.md). |
| Several owners, sharded by call id | It is the only way to use eight cores fully. Routes, orders, outages and attended transfers all cross shards, and the simulation would need their interleavings. Not built. |
| Hand each step to a worker, and go on | The loop reads a call's value while it is busy, so every such read would have to change. Not built. |
| Gather the steps of a loop that is behind, and run them side by side while the loop waits | Built. It needs no lock on a call, and costs nothing at low load. |

With etcd still holding the calls, one server on 8 cores sustained 1,500 calls a second in three runs before the last change, and 1,500, 2,000 and 2,000 after it.
At 2,000 a second it refused 410 to 2,039 of 8,000 calls before, and 0 to 85 after.

With the ledger and a provider's traffic, in three runs of 2 s at each rate on a quiet machine:

| One server | Sustained, calls a second | Its CPU for each call there, ms |
|---|---|---|
| 2 cores | 1,400; 1,400; 1,400 | 1.35; 1.39; 1.41 |
| 8 cores | 2,000; 2,800; 2,800 | 1.80; 1.53; 1.46 |

**The aims of 1 ms, and of a rate that grows up to 8 cores, are missed.** Four times the cores give twice the rate, because about half of the loop's work is still serial:
carrying out effects, opening anchors, tracing what is sent, and building the ledger's commands. No single part of a call's cost is large. Encoding the call for its saves is about 5%, and so is parsing.

## Beside the tuned rival

The benchmark's phones now read SIP by themselves, and the rival runs as it is fastest: a server on each core, with the tenants dealt evenly. [The figures](past-runs.md#calls-a-second-beside-the-tuned-rival) put us at a fifth to a quarter of it at a p99 of 100 ms, and at up to a half at 500.
The new parsers, the encoder, the ring's filter and the pacing together save about 10% of a call's CPU at equal rates against fcf2955, with the standbys and the new features paid for.
At 500 calls a second the three nodes already use 3 of their 6 cores, so much of the cost is for each wake-up and not for each call.
