# What separate machines showed

On one machine the network is free and the processor is scarce. On virtual machines joined by tunnels it was the other way round: a machine carries about 100,000 packets a second
each way at an MTU of 1,500, the tunnel uses up to two of its cores, and the least round trip is 2 ms. Addresses could not move, so every run has fixed addresses, UDP and no NAT.

## Every run

| Run | Commit | Machines | Verdict | What happened |
|---|---|---|---|---|
| `fixed-addresses`, all audio | d78d7f9 | 12 servers of 4 cores, 12 for the endpoints | fail | The servers were full and lost 4% of packets. No survivor lost its lease. Claims took 190 to 970 ms. 1 call lost; 159 without a record after 15 s, of phones whose BYE went to the dead address; a carrier's 403 was passed on. |
| `separate-machines`, all audio, 30% of phones sending everything to their proxy | before b6e7b9f | 12 of 8 cores, 12 | fail | 164 calls lost. The ones traced were lost to queues of up to 4 s in the tunnels, also before any fault, or were proxy-only phones or had a re-INVITE on its way to the dead address. |
| 30 minutes with 1% loss on all that servers send, 4,000 calls with audio, no fault | b6e7b9f | the same | not judged | No lapsed lease and no takeover; about 57,000 calls, none lost or refused. Four servers lengthened their lease at times, to 301 ms at most. |
| `separate-machines`, audio on the first victim and 30% of the rest, no proxy-only phones | 0e79ff2 | 12 of 8 cores, 11 | fail | Power loss, clocks set an hour ahead and back, a partition, a freeze, a restart. No second owner, stale packet, or missing or double record. 3 of 14,963 calls lost, the two traced to an end's own re-INVITE on its way to the dead address. |
| `growth`, 70 s of warm-up | b16e994 | 100 servers, 5 members, 61 | not judged | A cascade during the warm-up, before any fault. |
| `growth`, 130 s of warm-up, audio on the first server and 10% of the rest | e56fe68 | the same | fail | It carried 80,000 calls. One server frozen: median silence 264 ms, p99 1.1 s. Eight cut off: median 1.9 s, p99 7 s, 461 calls lost in all. When all calls hung up at once it cascaded again, and the records could not be read. |
| `separate-machines`, audio on the first victim and 50% of the rest, no proxy-only phones | caaed96 | 12 of 8 cores, 8 | not judged | My observer's configuration was wrong, so there is no history. The endpoints lost no call. |
| `separate-machines` as shipped: all audio, and proxy-only phones | c29164e | 12 of 8 cores, 11 | fail | Audio was over 1 s old before any fault, and calls were lost on servers that no fault touched: 326 in all, 312 of them to silence. 17,251 reports of stale audio, 3 missing re-INVITEs, 2 wrong hold states, 7 wrong refusals. Only the victims were fenced, no call had two owners, and records were one to one. |
| `separate-machines`, audio on the first victim and 50% of the rest, no proxy-only phones | 7cbbf11 | 12 of 8 cores, 8 | fail | 861 reports of audio over 1 s old, all before the first fault and most from the first server. One call lost: see below. |
| The same with 30%, and the first server on another machine | f977ade with the fix of cffd99e | the same | not_run | **Every `pass` figure met**: none of 14,947 calls lost, worst silence 649 ms, all 500 phones rang. The verdict is `not_run` because the lab cannot watch a remote link for `actions_after_lease`. |
| A small copy of `separate-machines` (6 servers, 400 calls, all audio, proxy-only phones), MTU 60,000 as in all that follow | 7e90a36 | 6 of 2 cores, 2 | pass | The first run with `lab watch`. The freeze silenced calls for 2.8 s: [a member was being flooded](#a-member-that-came-back). |
| `growth` as shipped, audio on the first server and 5% of the rest | 380f338 | 100 of 2 cores (the first had 4), 5 members of 8, 28 of 2 | void | [The store was saturated](#growth) and the endpoints' machines too. One loss: median silence 1.5 s, p99 6.9 s. The rack: 1.6 s and 5.5 s. 5 calls lost, 5,083 wrong refusals, 10 dialog errors; 5,456 records were still to be written 30 s after the hang-up. No cascade, second owner or double record. |
| `separate-machines` as shipped | 2eb5d69 | 12 of 6 or 8 cores, 12 of 4 or 8 | fail | [The tunnels' queues](#whose-lateness) again: 32,343 reports of stale audio from 15 s before the first fault, 410 calls lost, 6 wrong refusals, and one server fenced without a fault. No second owner, no packet after a lease, and records one to one. |
| The same with 45% of the audio, evenly, and its proxy-only phones | 2607856 | 12 of 4 or 5 cores, 8 of 4 | not_run | **Every `pass` figure met, `actions_after_lease` too**: none of 14,947 calls lost, worst silence 475 ms. Only the sampling keeps it from a pass. Three bills were over 1 s off, the worst by 3.6 s. |
| 30 minutes with 1% loss between the servers, 300 calls with all audio, no fault | 2607856 | 6 of 2 cores, 1 | **pass** | No lease lapsed or was lengthened, and there was no takeover. 4,214 calls and as many records. 126,000 gaps of one packet show that the loss was real. |
| `growth`, 130 s of warm-up, 3% of the audio, huge pages on the members | df6f7c8 | 100 of 2 cores, 5 members of 6 or 8, 28 of 2 | void | [Below](#the-second-run). The endpoints ran up to 8.8 s late. No call lost. One loss: median 270 ms, worst 804. The rack: 524 and 2,692. 339 wrong refusals, 67 counts of stuck ends or calls, 18 missing records. |

The fourth run is a weaker test than the second: less audio, and without the phones that fixed addresses cannot protect. The sixth fills half as fast as the fifth. The scenario files keep the stricter settings. For the sixth, gaps under 150 ms
and registrations were cut from the endpoints' logs to bring them home, and the store's history was lost with the store, so it says nothing of owners or re-INVITEs.
Three quarters of its servers had 2 cores, most of which the tunnel took.

The run at f977ade leaves out 70% of the audio of calls away from the first server, and the phones that send everything to their proxy. Those [lost calls](stranded-reinvites.md#a-phone-that-never-leaves-its-proxy) until 2eb5d69.
The power loss was a packet filter and a kill, with the unsynced writes dropped 1 to 18 s later. Clocks were set an hour ahead on one member and an hour back on another.

## Whose lateness

We first measured the machines without Stayline: three senders and an echo, 172-byte datagrams on 12 flows, 3 s a step.

| The echo's machine | Packets a second each way: p99 of the round trip, ms |
|---|---|
| 8 cores | 120,000: 7. 150,000: 305. 255,000: a median of 2.3 s for one sender, who lost 68%. |
| 4 cores | 90,000: 7. 120,000: 37. 150,000: 104. |
| 2 cores | 30,000: 6. 60,000: 15. 90,000: 38. |
| 1 core | 6,000: 34. 30,000: over 1 s. |

So the tunnel queues for seconds by itself, and a large MTU does nothing for small packets. With real traffic, to many machines and ports, it gives out sooner. In the run with all audio, each machine logged its link every second and pinged an idle one.
The kernel's queue in front of the tunnel began to drop at 78,000 packets a second on the first server and at 100,000 on the machine of the largest tenant, in the same second as the first stale audio. The pings, which do not touch Stayline, then went unanswered for 3 s.
No socket dropped a packet, the server used 2.6 of its 8 cores at most, and the lab was never over 46 ms late. At 50,000 a second there was no stale packet.

Our own share is small: the servers sent 12% more packets than the endpoints did, for the hop, the leases and the store. A server with 800 calls needs 80,000 a second whatever we do, so this scenario cannot pass with all its audio on these machines.

`lab judge` used to say nothing of a layout that left out audio. Once it could judge `actions_after_lease`, such a run would have passed, so it is now `not_run` like a sampled run on one machine.

## A member that came back

In the small run the fence of a frozen server took 2,065 ms. One member was dead and one frozen, and the third, back from its partition for 8 s, acknowledged nothing. Its machine was receiving 10 to 27 MB a second, for a store of 400 calls.
The leader answered each heartbeat of a follower that was behind with the same megabyte again. On one machine that was 346 MB and over in a second, so nobody had noticed. Heartbeats to such a follower are now thinned.

## A replacing INVITE from the wrong address

The lost call's carrier had sent a re-INVITE to the dead address, so it answered ours with 491 and was offered a new dialog. Its leg had fallen back to the owner's address in the moment before the trunk registered again,
and a carrier takes a new dialog only from the registered address, so all five tries failed. The replacing INVITE now takes the trunk's present flow.

## The cascade

The store's leader had sent 20 GB and dropped 1.3 million packets, where no other member had sent 2 GB. Every node read from it, and it sends each write to four followers. As its link filled,
some servers' writes hung for 3 s. They asked to be replaced, and others, whose writes happened to pass, fenced them: 57 asked within 20 s, and each takeover added to the load.

The rule had been that a server which asks ignores others' requests for 3 s. That covers a store that stalls for everyone, and not one that is slow for some. A server is now replaced on its own
request only if no other has asked for 30 s, and nodes that are not members read from followers. The second change was in the sixth run; the first has held in both runs since.

## Growth

Before running it again I read a takeover for what it costs with 92 survivors and 8 losses.

| Each survivor | For the rack | Now |
|---|---|---|
| Had the leader count all of a lost server's calls, every 100 ms | 600,000 keys a sweep, and the deleted ones, while no write applies | One survivor counts for each loss. |
| Listed all of them after 2 s, for the rare call that is in nobody's share | Some 300 MB a sweep from the leader | That survivor lists them, and takes such calls. |
| Wrote the fence, and the burial | 1,400 writes that lose, ahead of the claims | About 12 write each fence, and one buries. |

Those figures are arithmetic. The changes were not run apart, so I do not know what each is worth.

The run at 380f338 showed the next limit. The leader's link carried only 30 MB a second, but the store did about 18,000 registrations, 1,400 set-ups or 2,300 hang-ups a second, and the warm-up of 70 s asks for 24,500 and then 2,300 set-ups.
So 24,000 calls were waiting when it ended, and the faults struck a store that was still working them off. The leader's apply loop had 0.6 of a core: 30% of that in searching the index, 19% in counting the uses of tenants and trunks, 10% in decoding.
A compaction ran throughout, and stops the loop for each thousand keys. Overload then did more harm than it had to:

| | Change |
|---|---|
| Each server had a batch of up to 1,024 operations in the log, and a fence, a list or a claim waited behind all of them. Heartbeats hung for 3 s, and servers logged 317 requests to be replaced. None was granted. | The servers share 8,192 operations, so the queue stands in each server, where urgent writes pass it. A cap that follows latency was not built: it would also shrink for a slow disk, which needs large batches. |
| Every save waited about 5 s, and new calls were still admitted. | New calls get 503 while saves have waited over 2 s for 2 s in a row. The saves that waited out an outage end together, so they do not count. |

I lost about eight core-hours of that run to my own script, whose machines gave up waiting while the directory was imported. The import took 93 s.

A server had 321 to 373 MB at its peak, and the heap profile now explains it: 163 of its 218 MB alive were the directory, since the lab gives each phone a number and settings of its own.
[Our earlier estimate](store-at-size.md#memory) had used bare phones. TLS and gRPC, for all its peers, held about 5 MB. An idle server used 0.11 to 0.14 of a core, with 11 peers or with 99.

### The second run

It differs from the first in the two changes above, in a gentler compaction and fewer keys for each call, in its warm-up, its audio and the members' huge pages. So the gain cannot be given to any one. No server asked to be replaced.

| ms after the fault, at the slowest survivor | Reported | Fenced | Listed | Claimed |
|---|---|---|---|---|
| One server, first run | 467 | 612 | 2,885 | 4,800 |
| One server, second run | 232 | 261 | 272 | 399 |
| The rack, first run | 358 | 567 | 2,629 | 5,233 |
| The rack, second run | 297 | 468 | 1,215 | 2,449 |

The rack misses its 1 s in the store. The leader's apply loop had 16 of those 30 s on a core, 3.3 of them counting uses, and a compaction ran for another 3.5. My reading of the late lists is that each of the eight fences changes the plan,
so survivors list again behind the others' claims. I did not confirm that, and had no machine time left to try a plan that allows for all suspected servers at once. The 339 refusals came in the 15 s after the time allowed for recovery,
and were not traced; the rule against a standing queue is the likely source. All 76,000 hang-ups were written within 22 s.

The stuck calls and missing records were the lab's. All 31 calls concerned were placed after the run's end, by shares so late that they had already hung up everything else, and the 18 without a record were still up when the records were read.
A share now places no call while it settles. The worst bills, 4.5 s short, were of calls without audio that ended 5 s after the rack.

The endpoints' machines were throttled at 11,000 to 13,000 packets a second, far below the echo's figure, since they talk to 100 machines. A run that is not void needs more than 2 cores for each 21,000 phones.
The silence of the single loss rests on the 3% of its 1,631 calls that had audio. While the 100 servers started, each loading 160 MB on 2 cores, 18 leases lapsed and two servers were fenced.

### With the ledger

The questions, written before the machines were started: does `growth` meet its `pass` figures with its own warm-up of 70 s, now that calls and registrations are in the ledger? And are an idle server's cost and its lease
the same among 12, 50 and 100 servers? One machine cannot say, since 100 servers and 600,000 phones need several times its 32 cores. The smallest cluster that can has 100 servers of 2 cores, 5 members of 8,
and 40 machines of 4 for the endpoints, since 28 of 2 were void twice. One more observes and judges. The tunnels cannot carry all the audio, so the verdict can be `not_run` at best. `bench/growth/run` has the steps.

It ran once, with the first six and the last of [these changes](hundred-servers.md), 3% of the audio, and two shares on each of the endpoints' machines, since a process could open only 20,000 files. The machines were held for 12 minutes.
**The verdict is `fail`, and for the first time the run is valid**: the lab was 81 ms late at most. The warm-up of 70 s was enough for the phones and the calls. None of 111,542 calls was lost, and none had a second owner or a missing or double record.

| | Silence: median, p99, worst | Reported | Fenced | Listed | Claimed |
|---|---|---|---|---|---|
| One server, 1,560 calls | 274, 456, 456 | 211 | 241 | 359 | 485 |
| The rack, 14,352 calls | 518, 1,822, 2,777 | 454 | 821 | 835 | 2,960 |

| Figure that failed | Cause |
|---|---|
| 3 false takeovers | Each was replaced for limping while its host stole 37 to 74% of its cores; the median machine lost 4%. The rule did what it is for. |
| 120 wrong refusals | 143 calls were refused within seconds of those three fences, which the judge does not count as faults. The only others were at the two faults, but for six that their callers cancelled. I did not match them one by one. |
| 3 wrong bills, 1.2 to 2.8 s short | All hung up during the rack's takeover, on one victim. Its heirs dated its loss 1.16 s before the fault, and the judge allows 1 s. The doubt of the leg that hung up covers each. My reading is that its last heartbeat was not stored, so that they took the middle of the second after the one before. That is not confirmed, and not fixed. |

The rack still misses its 1 s. One survivor saw four of the fences 500 ms after the other four, and then took 0.9 to 2.5 s over 83 claims. The two members that I looked at were 27 to 68% idle, and that survivor spent up to 60% of its two cores in the kernel,
where the tunnel is. So the store no longer looks like the limit, but I did not find what is. Set-ups had a p99 of 1.3 s. A server's peak memory was 490 to 705 MiB, and a member's 2.2 to 2.6 GiB.

Idle, before provisioning, over 10 s. Each is the median of the machines, with the range for the lease. Their processors differ by up to a factor of two, and the tunnel's own time is not counted.

| Servers | Server, cores | Warden | Lease, ms | Member | Grantor |
|---|---|---|---|---|---|
| 12 | 0.065 | 0.074 | 73 (36 to 160) | 0.25 | 0.08 |
| 50 | 0.064 | 0.074 | 87 (36 to 160) | 0.34 | 0.14 |
| 100 | 0.070 | 0.083 | 124 (51 to 627) | 0.40 | 0.22 |

The first twelve machines had 0.067 and 0.075 among 100. So the cost is flat, at three times the aim of 0.05. The lease is not 30 ms at any size, since these machines stall and a lease remembers its worst wait for minutes.
That also makes it grow with time, and the sizes were measured one after another, so the run cannot tell size from age. Two servers were fenced while the directory was made and imported, which took 144 s.
