# Where the time goes

[The last table](#the-last-table) and [what stands in the way](#what-stands-in-the-way) are the present state. The rest is in the order in which it happened.

## The questions

These were written before any machine was started. The main job at full size needs about 60 cores, and has never been run to its end.

1. With 36 servers in two sites 70 ms apart, 250,000 phones and 30,000 calls, how long does each phase take beside its limit, and what do the machines do meanwhile?
2. What gives way first at 1,000 set-ups a second and beyond, when a site is lost in the middle?

The smallest cluster that answers them has 36 servers, 5 members, 18 machines for the endpoints, and one that observes.

The third table asks the first question again of 6d446954, which has the fixes made since the second, with the loss of the site that holds the ledger's leader.
It also asks why each lost, misbilled or unrecorded call was so, and what the leader's packets are. One machine cannot say, because it cannot hold 400,000 flows and 30,000 calls. The cluster is the same.

The fourth asks where the bottleneck has moved with one plan for a site, a window that follows the round trip, saves as patches and carriers' lines. It also asks how many set-ups a second that cluster holds at a p99 under 1 s, and what gives way there.

The last asks both again when that work has ended. Its cluster has six spare machines, so that those whose hosts steal the most can be left out. A second cluster, of 100 servers, asks whether `growth` now fills in its warm-up.

## What was run

`scenarios/sites-fixed.yaml`, by the steps of `bench/growth/run`, on 60 virtual machines: servers and endpoints with 4 cores, members with 6. The sites were 70 ms apart and each 50 ms from the tie-breaker, with 0.1% loss.
`bench/phases/sample.py` read each machine's `/proc` ten times a second, and `table.py` there makes the tables. Clocks were set to within about 2 ms. The lost site's 20 machines went silent within 35 ms.

It has the target's size, but **it is not the target's network**:

- **Addresses cannot move**, so they are fixed and no phone is behind NAT. No standby carries audio, and an end on the lost site is silent until a re-INVITE has moved it. That is about 20,000 re-INVITEs that the audio waits for, where moving addresses need none.
- So each of the 150,000 phones on TLS has a second flow to the other site, which makes 400,000 registrations. No phone sends everything to its proxy, and the two largest tenants are smaller, to fit a process's 20,000 files.
- **5% of the calls have audio.** There are no agents or queues, and calls arrive at 225 a second.
- The network is a tunnel that takes about one core of each machine, and the hosts stole 10 to 30% of the cores, from single machines over 60%. Processors differ by up to a factor of two. Each column is one run.

## The limits

A write needs the leader, its neighbour and the tie-breaker: 50 ms, and 70 more from the other site. A phone is 55 ms away on average.

| Phase | Limit | How it was counted |
|---|---|---|
| Directory applied | 4 s | 60 MB parsed at 100 MB/s, stored once, and sent to 36 servers by 5 members at the 150 MB/s that one reached |
| Phones registered | 42 s; one in 250 ms | The lab boots them over 42 s. Two to four round trips and a write. |
| Calls set up | 72 s; one in 120 ms | The lab places them over 72 s. One save, and half of the INVITEs cross between the sites. The phones' own delay is left out. |
| Detection | 185 ms | A lease of 160 ms, and the tie-breaker's report |
| Fence | 255 ms | Suspicion after 80 ms and its way, then three round trips to a new leader's first write |
| Anchors open | 305 ms | One more round trip, until the servers are quiet; the lists are read ahead |
| Claims | 355 ms | One write |
| Re-INVITEs answered | 550 ms | A phone's round trip, and 21,000 calls at an assumed 0.5 ms on the survivors' 72 cores |
| New calls ring | 305 ms | The first write, and their own save |

## The first table

5cdc119e did not get as far: see [the first run](#the-first-run-the-ledger-stopped). This is 67006216 with the two fixes of that run. The lab was 433 ms late at most, so the run is valid. **The verdict is `fail`: 298 saved calls were lost.**

Times after the loss count from the loss. Shares are of all the cores of the servers that were up, until 90% of them had finished. *Sending* is the kernel and the tunnel.

| Phase | Limit | Half, 90% and the last of the servers | One request: typical, slowest 1% | Computing, sending, disk, stolen, waiting, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Directory applied | 4 s | 35.1, 35.2, 36.2 s | | 3, 10, 0, 9, 79 | One process at a time: the command parses YAML for about 17 s, and one node works for 12 | No tail |
| Phones registered | 42 s | 42.7, 42.8, 42.8 s | 309, 662 ms | 11, 19, 0, 16, 54 | Phones, and 117 ms for a write | No tail |
| Calls set up | 72 s | 72.3, 72.4, 72.7 s | 249, 727 ms | 10, 28, 0, 14, 49 | Calls, and 169 ms for a save | No tail |
| Detection | 185 ms | 454, 611, 652 ms | 259, 553 ms for one lost server | 18, 35, 0, 14, 34 | Leases, which stolen cores had lengthened | Slower machines, 80 to 91% busy |
| Fence | 255 ms | 574, 653, 659 ms | 453, 659 ms | 18, 35, 0, 14, 34 | Detection and one write | The same machines |
| Anchors open | 305 ms | 1,024, 1,106, 1,488 ms | 943, 1,412 ms | 21, 38, 0, 12, 30 | The ledger's fence, and the lists after it | More work: one had 5,075 of 12,900 calls |
| Claims | 355 ms | 4.3, 12.3, 14.2 s | 3.0, 13.0 s | 23, 42, 0, 10, 25 | Holders' word that no connection has a message of the lost owner | The same one, and one whose loop stood behind those questions |
| Re-INVITEs answered | 550 ms | 28, 36, 53 s | 4.4, 41 s | 22, 39, 0, 11, 27 | Claims, and then full loops | The same one, which dropped 26,000 of its calls' messages |
| New calls ring | 305 ms | Over 20 s on all | 0.3, 10 s | 23, 41, 0, 11, 25 | The same loops | After 25 s, 14% were still refused or took over 1 s |

The members computed for 12% of their time, sent for 20% and waited for the disk for 4%. A sync took 3 to 4 ms.

## The second table

This is fc17d73e, with the speed work of this release and the fixes below. **The verdict is `fail`: 22 saved calls were lost, and the worst silence was 12.7 s.** The median silence was 1.7 s, and its p99 8.0.
The lab ran 1.7 s late at worst, so the judge also calls the run void. Three servers were replaced before the loss, each while its host took over half of its cores, and the lost site's machines went silent over 168 ms.
The other site held the leader, and servers were scraped every 15 s, not every second. So the gain cannot be given to any one change.

| Phase | Limit | Half, 90% and the last of the servers | One request: typical, slowest 1% | Computing, sending, disk, stolen, waiting, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Directory applied | 4 s | 20.9, 21.2, 21.3 s | | 3, 10, 0, 13, 75 | The command, and then one node | No tail |
| Phones registered | 42 s | 42.6, 42.8, 42.9 s | 269, 580 ms | 10, 19, 0, 15, 56 | Phones, and 93 ms for a write | No tail |
| Calls set up | 72 s | 72.2, 72.8, 77.1 s | 207, 921 ms | 9, 26, 0, 16, 49 | Calls, and 125 ms for a save | A fault: a starved server was replaced |
| Detection | 185 ms | 732, 744, 764 ms | 244, 736 ms for one lost server | 15, 33, 0, 13, 39 | The longest of 18 leases | No tail |
| Fence | 255 ms | 809, 840, 893 ms | 429, 833 ms | 15, 34, 0, 13, 39 | Detection and one write | No tail |
| Anchors open | 305 ms | 1.26, 1.37, 2.25 s | 1.15, 2.16 s | 17, 37, 0, 12, 34 | The ledger's fence, and the lists after it | A slower machine: 90% busy with an average share |
| Claims | 355 ms | 1.80, 2.11, 2.89 s | 1.56, 2.88 s | 18, 41, 0, 11, 30 | The ledger, with up to 12 MB waiting | The same machine |
| Re-INVITEs answered | 550 ms | 14.9, 23.6, 23.9 s | 2.2, 11.1 s | 22, 42, 0, 7, 28 | Claims; after 5 s, carriers' turns | Waiting for others: one carrier refused them with 503 |
| New calls ring | 305 ms | Over 19 s on most | 0.55, 6.8 s | 22, 43, 0, 7, 28 | The ledger, where a write took 460 ms for 6 s | Four were refused. Most took over 1 s until 6 s after the loss, and 14% still did after 25 s. |

The members computed for 13% of their time, sent for 22%, waited for the disk for 4% and lost 19% to their hosts. A sync took 4 ms.
Only registration and a typical set-up are within twice their limits. Claims take six times theirs.

## More calls

The same scenario with shorter calls, so that 30,000 are still up. The rate holds for 30 s before the loss and 30 s after it. Both runs are void, as the lab was 0.6 and 1.2 s late.

| Set-ups a second | Build | Before the loss: typical, slowest 1% | The leader takes and sends | Claims: half, 90%, last | Median and worst silence | Saved calls lost |
|---|---|---|---|---|---|---|
| 225 | The second table's | 258, 888 ms | | 1.8, 2.1, 2.9 s | 1.7, 12.7 s | 22 |
| 1,000 | The first table's | 271, 1,020 ms | 20 and 75 MB/s | 8.4, 10.5, 10.8 s | 3.6, 14.6 s | 173 |
| 2,000 | The second table's, and one read for a scrape | 365 ms, 9.6 s; 9% were refused | 30 and 120 MB/s | 1.5, 1.9, 2.1 s | 1.8, 14.0 s | 56 |

So the cluster carries 1,000 a second, and **its limit is about 1,800**. One starved server was replaced in the last run, which caused some of the refusals.

No run after the first had a second owner, a double registration or a double record. The judge's other findings, as far as I traced them:

| Finding | Reading |
|---|---|
| Up to 85 missing records, and stuck ends | The cluster still had as many live calls. In the two that I read, a phone had hung up after the loss before any re-INVITE had reached it. |
| Up to 1,463 wrong bills, some 2 minutes short | The examples are needless doubts of 2 s, and calls that outlived or ended in the takeover. Most calls have no audio to witness their length. **Not traced further.** |
| 392 and 794 reports of another call's audio, at the two high rates | All but 10 came from another port than the end's own anchor, to a port that the lab had used again. The 10 fit the same cause, since all of a share's ends have one address. **That is not confirmed.** |
| Up to 703 needless re-INVITEs | In the one that I read, the observer learnt of the takeover 2 s after the re-INVITE. |
| Stale audio, and one stale OPTIONS obeyed 0.2 s after a fence | The examples are of starved machines. My reading is that their tunnels held packets that had passed the gate. |

## What stood in the way then

| Obstacle | Measurement | What to try |
|---|---|---|
| **The ledger takes 20 to 30 MB/s between sites.** Its leader keeps 2 MiB unapplied, and a commit takes 70 to 100 ms. | At 2,000 set-ups a second it took 30 MB/s while 4 to 6 MB waited, with two of the leader's six cores idle. After the loss it took 20 to 23 MB/s for over 14 s, and up to 12 MB waited. | A window that follows the round trip; smaller saves, since a call costs about 17 KB; fewer saves for a repaired call |
| **A site is detected at its longest lease.** Nine of the 18 had 160 or 166 ms, and three had lengthened theirs to 626. | A typical lost server was reported after 244 ms, and the last after 732. The first anchors came after that. | Find why lists wait for the last fence |
| **A carrier's rate.** With fixed addresses each of its ends on the lost site needs a re-INVITE. | The second busiest got about 8,800 that it accepted and 5,700 that it refused, in 24 s, at a limit of 1,000 a second. Its ends moved after 6.3 s typically, and phones after 2. The lab's carrier was up to 0.8 s late, and counts repeats. | Count why an end gets more than one; run without the limit |
| **Heirs are uneven.** | A survivor took 0 to 3 of the 18 addresses, and 220 to 1,478 calls. My reading is that each fence changes the deal. | One fence for a site |
| **Fresh memory.** Nothing is collected just after a fence, and new pages are dear on these machines. | Page faults took 23 to 25% of a survivor's time in the first 3 s. | Keep that room mapped |
| **The directory is handled by one process at a time.** | 21 s, while the servers waited for 75% of it | |
| **The machines.** | The kernel and the tunnel take twice what Stayline computes, and no run was free of a starved machine. | Real machines with addresses that move |

## The third table

This is 6d446954, which has the bug fixes made since the second table and no work on speed. The lost site held the leaders of both stores, and its machines went silent within 10 ms. The hosts stole only 4 to 9% of the cores.
**The verdict is `fail`: 3 saved calls were lost, and the worst silence was 7.5 s.** There was no false takeover, second owner, stuck call or missing record. The judge also calls the run **void**, since one share ran 561 ms late.
That was in the final hang-up, 32 s after the loss; in the 25 s after the loss no share was over 351 ms late. The machines took 38 core-hours.

| Phase | Limit | Half, 90% and the last of the servers | One request: typical, slowest 1% | Computing, sending, disk, stolen, waiting, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Directory applied | 4 s | All within the command's 24.2 s | | 2, 8, 0, 2, 88 | The command, and then one node | No tail |
| Phones registered | 42 s | 42.5, 42.7, 42.7 s | 254, 503 ms | 10, 18, 0, 5, 67 | Phones, and 90 ms for a write | No tail |
| Calls set up | 72 s | 72.1, 72.3, 72.5 s | 172, 462 ms | 9, 27, 0, 6, 57 | Calls, and 98 ms for a save | No tail |
| Detection | 185 ms | 258, 344, 432 ms | 219, 374 ms for one lost server | 19, 40, 0, 4, 38 | The lost servers' leases | Slower machines, 73 to 81% busy |
| Fence | 255 ms | 374, 466, 528 ms | 359, 471 ms | 18, 40, 0, 4, 38 | Detection and one write | The same |
| Anchors open | 305 ms | 1.12, 1.28, 1.30 s | 1.10, 1.27 s | 17, 43, 0, 4, 36 | The new leader's cold link to the tie-breaker, with 2.7 MB of repeated saves ahead of the fences | No tail |
| Claims | 355 ms | 1.65, 1.81, 1.96 s | 1.52, 1.96 s | 18, 46, 0, 4, 33 | The lists, and 70 MB of answers from the leader | More work: 1,317 and 1,463 calls, where the least was 160 |
| Re-INVITEs to phones | 550 ms | 7.9, 9.6, 9.6 s | 2.0, 6.4 s | 20, 46, 0, 5, 29 | For a caller on TLS, a look-up and a save behind a full loop | The same two heirs |
| Re-INVITEs to carriers | 2.5 s: the busiest has 2,501 ends, and takes 1,000 a second | 4.2, 8.6, 10.8 s | 2.2, 7.1 s | 20, 47, 0, 5, 29 | Turns that went unused, and a challenge for each | The same two heirs |
| Audio back | 550 ms | 5.1, 6.9, 7.5 s | 2.3, 6.1 s | 20, 47, 0, 5, 27 | The slower of a call's two re-INVITEs | The same two heirs |
| New calls ring | 305 ms | 7.6, 10.4, 10.5 s | 0.15, 5.2 s | 19, 46, 0, 5, 30 | Full loops, and saves of 200 to 280 ms | The holder of the busiest trunk, which was also such an heir |

A server counts as finished with the last request that passed it, whichever server owned the call. The members computed for 13% of their time, sent for 21% and waited for the disk for 3%. A sync took 2 ms.

### Why the last were last

| Cause | Measurement |
|---|---|
| Only a callee's leg keeps the phone's second flow. A caller on TLS waits 100 ms, is looked up through the leader, gets an anchor and is saved. | From adoption to the re-INVITE it took 0.9 s typically, and 2.4 s on the five busiest heirs. A phone on UDP took 60 to 80 ms. Of 5,480 ends on TLS that were moved, 5,350 were callers. |
| The heir that held the busiest trunk ran out of files. These machines allow a process 20,000. I missed this at first, and blamed its loop. | Its log says so from 3 s after the loss. |
| Heirs are uneven, since calls follow their dead address or their trunk. | Heirs with about 200 calls were done after 2 to 4 s, those with 650 after 4 to 5 s, and the two largest after 8.6 and 10.8 s. |
| An heir's loop runs the first calls' repairs before it adopts the rest. | From a claim's commit to the call's adoption took 0.17 s typically, and up to 2.4 s on the busiest heirs. One heir's time in the kernel doubled while its memory grew from 510 to 890 MB. |
| No carrier's rate was used. | The two busiest mostly got 100 to 900 re-INVITEs a second, and gave no 503. An end that was challenged took 1.2 to 2.8 s from adoption, and others 0.2 to 0.5. Ends with audio came no sooner than those without. |
| The ledger's window | The leader took 25 to 29 MB/s from 1.5 to 6 s after the loss, while 2 to 4 MB waited. Before the loss it took 9.3. |
| Probes | Ends were sent 1,800 OPTIONS a second before the loss, and about 5,000 from then on. Most calls have no audio here, which would spare them. |

Before the loss the leader sent 6,700 packets a second to the servers for the ledger, 6,500 to its followers, 3,600 for leases and 900 for the root store. It received 3,000 segments with requests, and sent 6,300 with only 0.5 MB of answers.

### Each failure

| Finding | Cause |
|---|---|
| 3 lost calls | Each was a phone on UDP that sent [a REFER to the dead address](stranded-reinvites.md#a-refer-to-the-dead-address) within 0.6 s of the loss. It took our re-INVITE, and hung up when the REFER timed out after 32 s. |
| 19 bills 3.1 to 3.2 s short, without a doubt | An overloaded end's BYE arrived after 0, 0.8, 2.3 and 4.0 s. The last gap was taken for proof that the first of them was the fourth copy, although two had come between. |
| 115 other wrong bills | 88 were 1 to 1.5 s short with a doubt of 2 s, and fit a late second copy that was read as the third. 25 had a needless doubt, and 2 on TLS were 4 s short within theirs. All but one of the 134 ended when the lab hung up 30,000 calls in 3 s, and none in the takeover. |
| 758 wrong refusals | Phones on TLS called over a connection to a lost address, and gave themselves a 503 when it failed. The judge excuses such a call only if it gets no answer. It was left as strict. |
| 31 phones that did not ring | The lab called them from two carriers that send only to lost addresses, so the calls never reached a server. |

The profiles of this run came out empty, because my script gave the API a parameter that it refuses.

## The fourth table

This is 6a69fa18, after the first changes for speed. **These hosts were much worse**: they stole 13 to 19% of the cores, over 40% of the new leader's, and 39 and 49% of two heirs'. So the tail cannot be compared with the third table's.
**The verdict is `fail`, and the run is void**, since the lab ran 570 ms late in the final hang-up. One saved call was lost. The silence was 1.2 s typically and 9.2 s at worst, with one false takeover, of a starved server before the loss.

| Phase | Limit | Half, 90% and the last of the servers | One request: typical, slowest 1% | Computing, sending, disk, stolen, waiting, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Calls set up | 72 s | 72.1, 72.3, 72.5 s | 194, 673 ms | 9, 25, 0, 18, 48 | Calls, and 108 ms for a save | No tail |
| Detection | 185 ms | 1.26, 1.37, 1.40 s | 257 ms, 1.33 s for one lost server | 19, 39, 0, 13, 28 | One lost server | A slower machine: that starved one had a lease of 640 ms. The others were reported within 610 ms, and 15 of them within 310. |
| Fence | 255 ms | 1.40, 1.47, 1.53 s | 381 ms, 1.44 s | 20, 39, 0, 13, 28 | Detection and one write | The same |
| Anchors open | 305 ms | 1.48, 1.89, 1.96 s | 441 ms, 1.73 s | 20, 41, 0, 13, 27 | The fence | The same |
| Claims | 355 ms | 2.73, 2.96, 3.17 s | 1.0 s for one call | 20, 42, 0, 13, 25 | That server, and the leader, whose writes came in clumps 0.5 to 1 s apart | A slower machine: the leader spent 30% of what it was left on page faults |
| Re-INVITEs to phones | 550 ms | 5.3, 7.4, 9.1 s | 1.5, 5.6 s | 20, 42, 0, 13, 25 | Claims | The holder of the busiest trunk had no files left from 2.7 to 8 s. The lost call was one of its. |
| Re-INVITEs to carriers | 2.4 s | 5.6, 9.6, 13.1 s | 1.9, 7.3 s | 20, 41, 0, 13, 27 | Claims, and turns that went unused | That holder, and the two starved heirs |
| Audio back | 550 ms | 3.6, 7.5, 9.2 s | 1.7, 6.7 s | 20, 42, 0, 13, 25 | The slower re-INVITE | That holder |
| New calls ring | 305 ms | Over 17 s on most | 0.21, 7.5 s | 18, 38, 0, 13, 31 | Full loops | The starved heirs |

| What moved | Third table | Fourth |
|---|---|---|
| A typical lost server's calls were listed after | 1,101 ms | 441 ms |
| Calls that an heir took | 160 to 1,463 | 616 to 810, and 1,211 for that holder |
| From adoption to a TLS caller's re-INVITE, typically | 0.9 to 2.4 s | 0.22 s |
| The ledger's log at 225 set-ups a second | 9.3 MB/s | 2.9 MB/s |
| Wrong bills | 134 | 66. Of those, 64 were needless doubts. One was 17.8 s short: a transfer's target had answered to the dead address, and was never connected. |

In the first 2 s two heirs spent 13 and 16% of their time on page faults, 8 to 9% on searching their connections for undelivered messages, 14 to 17% on audio, and 5 to 10% in the calls' own steps.

### A ramp of set-ups

On the same machines and build, the lab's arrivals were raised every 12 s, by a patch to the lab that is not kept. Calls lasted 9 s on average, so only 10,000 to 16,000 were up. No fault was caused, but two starved servers were replaced. The lab ran up to 1.8 s late, so **the run is void**.

| Calls placed a second | Set-up: typical, 90%, 99% | Refused | A save | The servers: computing, sending, stolen, waiting, % |
|---|---|---|---|---|
| 1,000 | 0.27 s, 0.6 to 0.7 s, 4.6 to 8.3 s | 4% | 124 ms | 16, 27, 20, 36 |
| 2,000 | 0.26 s, 0.6 s, 1.6 to 1.9 s | 1% | 121 ms | 17, 27, 17, 37 |
| 2,500 | 0.33 s, 1.0 s, 2.4 to 5.7 s | 6% | 129 ms | 20, 29, 16, 34 |
| 2,900 | 0.34 s, 1.0 s, 3.9 to 5.7 s | 11% | 127 ms | 22, 31, 16, 31 |
| 4,300 | 0.69 s, 2.1 s, 4.2 to 5.3 s | 26% | 177 ms | 25, 32, 18, 25 |

The ledger is no longer the limit: its log took 15 MB/s at the top, and under 3 MB waited. The slowest 1% came at every rate from servers that had lost 60 to 70% of their cores, and went on taking calls. From 2,500 a second the holder of the busiest trunk, which has a quarter of the carriers' calls, refused the most.

## The last table

This is 9b27e0a4, with all the work on speed. **The verdict is `fail`, the run is valid, and its tail is worse than the third table's**: 17 saved calls were lost, the worst silence was 12.5 s, and 1,652 calls had no record when it ended.
The silence was 1.2 s typically, with a p99 of 8.6 s. There was no false takeover, second owner or double record. The lab was 128 ms late at most, and the lost machines went silent within 20 ms.

It is a harder case than the two before it, in two ways. The leader was in the other site, so **the holder of the busiest trunk was lost too**, and that carrier had 5,399 ends to be told, where the most had been 2,501.
And the hosts stole 17 to 24% of the survivors' cores, and 40 to 50% of three, although the six worst machines of 66 had been left out. So the tables do not show what the changes gain at full size, except where a row is compared below.

| Phase | Limit | Half, 90% and the last of the servers | One request: typical, slowest 1% | Computing, sending, disk, stolen, waiting, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Directory applied | 4 s | All within the command's 23.2 s | | 2, 9, 0, 9, 80 | The command, and then one node | No tail |
| Phones registered | 42 s | 42.6, 42.7, 42.8 s | 271, 615 ms | 10, 18, 0, 19, 53 | Phones, and 95 ms for a write | No tail |
| Calls set up | 72 s | 72.1, 72.3, 72.4 s | 198, 847 ms | 10, 27, 0, 18, 46 | Calls, and 102 ms for a save | No tail |
| Detection | 185 ms | 379, 582, 667 ms | 230, 573 ms for one lost server | 17, 36, 0, 24, 24 | Leases of up to 303 ms | Slower machines. The first survivor knew of all 18 after 362 ms. |
| Fence | 255 ms | 489, 667, 824 ms | 311, 823 ms | 17, 36, 0, 23, 23 | Detection and one write | The same, 89% busy |
| Anchors open | 305 ms | 564, 844, 1,104 ms | 426, 843 ms | 17, 37, 0, 23, 23 | Quiet | The same |
| Claims | 355 ms | 1.16, 1.46, 1.62 s | 0.64, 1.10 s for one call's commit | 18, 38, 0, 23, 21 | The heirs' own cores. A write took 120 ms. | Slower machines. Heirs took 683 to 848 calls. |
| Re-INVITEs to phones | 550 ms | 4.7, 10.0, 15.7 s | 1.6, 5.1 s | 22, 39, 0, 19, 20 | Full loops: a call took its first step after 1.4 s typically | A slower machine, whose loop collapsed |
| Re-INVITEs to carriers | 5.4 s | 7.5, 31.4, 31.4 s | 2.2, 12.3 s | 20, 37, 0, 17, 26 | The busiest carrier's turns | That machine and a second like it |
| Audio back | 550 ms | 6.5, 10.5, 12.4 s | 1.7, 8.8 s | 22, 39, 0, 19, 20 | The slower re-INVITE | The same |
| New calls ring | 305 ms | Over 18 s on most | 0.24, 6.2 s | 20, 37, 0, 19, 24 | Full loops | Of new calls, 90% were slow or refused in the first 4 s, 19% after 8 s and 14% after 20 s. |

The members computed for 12% of their time, sent for 24% and waited for the disk for 5%. No server ran out of files.

### Each failure of that run

| Finding | Cause |
|---|---|
| 1,652 missing records, and 3,143 stuck ends and calls | **One server's loop collapsed.** It owned 1,650 of the 1,653 calls that were left. Its host took 40 to 50% of its cores, and it was dealt a full share. In the next 90 s it used a whole core, ended about 150 calls and dropped 94,000 of their messages, while its saves took 130 to 220 ms. It kept its lease, and never asked to be replaced. |
| | Its timers were on time again 2 minutes after the loss, and 9 of 100 such calls had their records by then. So the records seem to be late and not lost, but I did not see the rest arrive. My reading is that `stepTogether` steps 256 calls and then waits behind all new input, so that a long queue starves the calls. **That is not confirmed, not fixed and has no test.** |
| 17 lost calls | In 14 an end gave up after 6 to 15 s of silence, in a call with the busiest carrier. It got 180 to 810 re-INVITEs a second for 11 s, where it takes 1,000, and refused 27. I did not find why its turns went unused. One more waited for another carrier, and the last two were not read. |
| 18 repeated CSeqs, and 3 of them obeyed | Of the 12 that the report names, 11 were in calls without a record. They came 44 to 62 s after the loss, and fit copies that the late loop sent after the end had forgotten the request. |
| 251 wrong bills | 144 had a needless doubt, and 107 were short within their doubt. None was long or beyond its doubt. A second starved server had 109 of them. |
| 1,235 wrong refusals, 134 phones that did not ring, 63 reconnections, 2 missing re-INVITEs | Not matched one by one. They include the two kinds that the lab causes, as in the third table. |

The same ramp of set-ups then ran on those machines. It is void, since the lab ran 767 ms late once, and one starved server was replaced twice.

| Calls placed a second | Set-up: typical, 90%, 99% | Refused | A save | The servers: computing, sending, stolen, waiting, % |
|---|---|---|---|---|
| 1,000 | 0.23 s, 0.5 to 0.7 s, 3.7 to 4.7 s | 4% | 98 ms | 17, 30, 15, 37 |
| 2,000 | 0.26 s, 0.7 to 1.2 s, 3.3 to 8.7 s | 4% | 103 ms | 18, 28, 19, 34 |
| 2,500 | 0.29 s, 1.1 to 1.8 s, 5.2 to 6.3 s | 10% | 104 ms | 21, 30, 17, 31 |
| 2,900 | 0.31 s, 1.3 to 1.4 s, 5.1 to 5.4 s | 13% | 98 ms | 22, 32, 15, 30 |
| 4,300 | 0.49 s, 1.9 to 2.1 s, 5.9 to 8.1 s | 35% | 122 ms | 25, 33, 17, 24 |

## What stands in the way

**Every target for `sites-fixed` is missed.** The third table had calm hosts and no false takeover, the fourth had one, and the last had none.

| | Limit | Target | Third table | Fourth | Last | What stands in the way |
|---|---|---|---|---|---|---|
| Detection, on the last server | 185 ms | 370 ms | 432 ms | 1,404 ms | 667 ms | Starved machines, which have long leases when lost and hear late when they survive. A typical report takes 230 ms. |
| The last claim | 355 ms | 710 ms | 1.96 s | 3.17 s | 1.62 s | The heirs' cores. 99% of the claims were committed after 1.1 s, and two heirs spent 18 and 25% of their first 2 s on page faults. |
| The last re-INVITE to a phone | 550 ms | 1.1 s | 9.6 s | 9.1 s | 15.7 s | On these machines 90% of the calls had taken their first step only after 2.0 s, and a starved heir gets as many as the others. |
| The last to a carrier | 2.5, 2.4 and 5.4 s | 1.2 times that | 10.8 s | 13.1 s | 31.4 s | The same, and turns that go unused: the busiest carrier got half of its rate. |
| Worst silence | | Under 5 s | 7.5 s | 9.2 s | 12.5 s | The two rows above |
| Saved calls lost | | 0 | 3 | 1 | 17 | That carrier's turns |
| New calls ring within 1 s again | 305 ms | 1 s | 10.5 s | Over 20 s | Over 20 s | Starved servers go on taking calls, and carrying their phones' messages. |
| Set-ups a second at a p99 under 1 s | | 5,000 | 225 held; no more tried | 225 held; 1,000 did not | 225 held; 1,000 did not | The same at any rate, and from 2,500 the one server that holds the busiest trunk. About 2,800 a second were accepted at the top, with saves of 122 ms. |

`sites-quarter` and `harborline` run on one machine, and their figures are in [Performance](../docs/performance.md#sites).

The wait has moved from coordination to the survivors' processors. In the first 10 s they were idle for 20% of the time and computed for 22%, while the kernel and the tunnel took 39% and their hosts 19%.
So the next steps are to give a slow server less, to have one whose calls fall far behind shed them or be replaced, and to spare the 5,000 probes a second that follow a loss.

These did improve at full size. Each entry has what its changes gained by themselves, on one machine.

| | Third table | Last | Entry |
|---|---|---|---|
| A typical lost server's calls are listed after | 1,101 ms | 426 ms | [The ledger's window and links](ledger-window.md), [a new leader's first write](store-first-write.md) |
| A typical claim is committed after | 1.35 to 1.44 s | 0.64 s | The same, and [patched saves](patched-saves.md) |
| A save in the first 10 s | 130 ms, and up to 280 | 90 ms | The same |
| The log at 225 set-ups a second | 9.3 MB/s | 2.9, in the fourth table | [Patched saves](patched-saves.md) |
| Calls that an heir takes | 160 to 1,463 | 683 to 848 | [One plan for a site](one-plan-for-a-site.md#one-list-and-one-deal), [leeway](leeway.md) |
| A typical phone is moved after | 2.0 s | 1.6 s | [The re-INVITEs of a lost site](reinvites-of-a-site.md) |
| The typical silence | 1.7 s | 1.2 s | All of them |

## What the first runs found

### The first run: the ledger stopped

On 5cdc119e, with 3 cores a server and 10% of the audio, **no write was committed for 68 s after the site's loss**, and 4,169 calls were lost. The run is void, since the lab was up to 40 s late, but the lab did not cause that.
The directory took 37.6 s. Detection took 539, 670 and 697 ms, the fence 1.4, 1.7 and 1.9 s, and the last claim 79 s. A carrier was registered twice three times, and 708 anchors could not be opened after the stall because they belonged to other calls. I traced neither.

| Cause | Evidence | Change |
|---|---|---|
| The tie-breaker fell behind, and nobody waited for it until the site was lost. The new leader no longer had the entries, so it sent a snapshot of 77 MB. The pacer takes jitter for a full link, and then sends 64 KiB a round trip. | 12,600 entries behind; 1 to 2 MB/s arrived, and nothing was synced | No pacing while there is no majority without the member. What the log grows during one long wait of the pacer is credited in full. |
| Each scrape of a server's metrics had the leader go through every call, on its apply loop. I scraped each second, 15 times as often as is usual. | 31% of the leader's time; saves went from 170 to 1,400 ms as the calls filled | The ledger keeps the count. |
| The lab's `bind` searched for a free port once a machine had over 14,000 connections. | 14% of a share, and seconds of lateness | A wider range of ports on those machines |

The two fixes were not run apart. No member has fallen that far behind since, so only unit tests show the unpaced snapshot.

### The second run: the claims

| Cause | Evidence | Change |
|---|---|---|
| A holder went through all its 8,000 connections for each question about undelivered messages. Each survivor asks for each lost server, and again every 40 ms while it has no answer, so lateness made more work. | 23 to 46% of a survivor's time | Questions that come during one search share the next. |
| A call with no end at another server was filed under the first suitable address after a random place in the list. Where each site has a range of addresses, one address follows half of the places. | One survivor took 5,075 calls, and the median one 470 | The choice is even among the suitable addresses. |

A run with only these two added to the main of that hour had its claims after 3.3, 4.4 and 10.5 s, and lost 130 calls. Searches fell to 7% of a survivor's time, and the most calls that one took to 2,157. The last was a starved machine, and the run is void.

Neither shows in a small cluster, and the second not in the lab's own network, which deals addresses to the sites in turn.

## A hundred servers

The present state is [at the end](#after-the-work-on-speed).

The question, written before the machines were started: does `growth` pass with 100 servers now, and does a rack's loss take under 1 s, where it [took 2.8](separate-machines.md#with-the-ledger)?
It needs 100 servers of 3 cores, 5 members of 6, and 30 machines of 4 for the endpoints.

**No. It collapsed in its warm-up, twice, before any fault**, so the rack's loss says nothing, and the runs were not judged. The directory took 61 and 69 s. Phones registered, with writes of 120 to 300 ms. Once the calls began, at 2,300 a second, saves took 3 to 9 s and never recovered.
A server that I looked at held about 300 calls in place of 800.

The leader's machine moved 42,000 packets a second each way, and its tunnel used 94% of a core, which seems to be all that it can. Its apply loop was nearly idle, and 15 to 28 MB waited. With 2 MiB in flight, each delay in that tunnel lowers what the ledger takes, to 5 to 11 MB/s here.
A follower moved 28,000 packets a second. The last run that filled had members of 8 cores, and its packets were not counted. So **I cannot say whether this is a regression or slower machines**. The next step is to count a member's packets by kind, on both builds.

My wrong guess: the first collapse was my own scraping. Each scrape read the ledger once for every server, which made 10,000 reads a second, and the second run had one read for a scrape and a scrape every 15 s. It collapsed in the same way.
The first run also showed a server spending 47% of its time in sorting all servers for each doubted trunk, to find who gives a second opinion. It now counts them instead. Both changes stay.

Those runs took 341 core-hours.

### After the work on speed

On 9b27e0a4 and machines of the same sizes, **`growth` fills**. The directory took 39 s. After its own warm-up it had all 600,000 phones and 80,515 calls, and no call had been refused while they were placed at 2,300 a second.
Saves then took 37 to 125 ms, and set-ups 60 to 200 ms typically, with a p99 of 0.2 to 2.1 s. The leader's machine moved 34,000 packets a second each way, and at most 5 MB waited.

The run went on through its faults. **Its verdict is `fail`, and it is void**: from the rack's loss on, the lab ran up to 7.7 s late, and it dropped 2.2 million packets of 19.7 million itself.

| | Silence: median, p99, worst, ms | Reported | Fenced | Listed | Claimed |
|---|---|---|---|---|---|
| One server, 1,542 calls | 318, 498, 498 | 234 | 254 | 350 | 453 |
| The rack, 13,410 calls | 492, 6,361, 11,457 | 698 | 734 | 1,279 | 2,122 |

It had 1 false takeover, 23 lost calls, 4 missing records, 10 stuck ends or calls, 17 wrong refusals, 2 missing re-INVITEs and a wrong hold state. Of the lost calls, 21 ended when the end's session timer ran out.
Of 1,607 wrong bills, 1,114 had a needless doubt and **491 were too long, by up to 33 s**. All but 14 ended after the rack's loss, and 1,496 in the final hang-up.
A late lab may have delayed or dropped those BYEs and refreshes, but **I traced none of this**. The endpoints' logs were too large to fetch at once, and I gave the machines back before I noticed.

The third table and all later runs took 238 core-hours.
