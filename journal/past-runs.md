# Past runs

These are the measurements of earlier commits, the failed and void runs too. [Performance](../docs/performance.md) has today's figures. Words such as "now" and "since" refer to the commit that a passage names.

Unless a row says otherwise, figures are from one virtual machine with 32 AMD EPYC cores that ran the servers and the simulated phones together. Times are in milliseconds.

## Silence

Silence is the longest stretch in which one end sent audio and the other got none, detection included. An undisturbed call reads 20 to 40.

The load is 12 servers, 60,000 phones on UDP (90% behind NAT) and 8,000 calls with all their audio, and the lost server owns about 800. The run needs about 23 of the 32 cores.
This command shortens a scenario's phases and draws a fresh seed:

    bench/silence/run ./stayline loss leader crowded phones storm

Other work on the host shows in the figures, because a core that waits for it stalls the audio and lengthens the lease. *Waited* is how long the 32 cores did so in all, during about a minute.

| Machine lost (`loss`) | Worst silence, each run | Untouched calls | Waited, s |
|---|---|---|---|
| 0b98746 | **101, 94** | 53, 61 | 43, 14 |
| 29cb6d6, on a crowded host | **288** (void), **148, 220** | 296, 60, 243 | About 330, 70, 80 |
| 5ba84b4, run alternately with the row above | 209, 212, 200 | 80, 153, 43 | 43, 88, 2 |

The target is 100 in every run, and 60 for untouched calls. Both are **missed**: the silence is halved on a calm host, and is no better on a crowded one. The runs at 0b98746 failed for one or two stuck calls, a fault of the registrar that has since been mended.
The lease ends at about 30 ms, the fence takes 7 to 20 more, and the anchors open 5 to 15 after that. The packets' own spacing adds 20 to 40. [The floor](short-lease.md#the-roofline) is about 70.

The whole `harborline` scenario has the same size, with 30% of phones on TCP or TLS. It loses a server, freezes one for 2 s and drains a third. These are three runs of seed 280501 at efa7388, cut to 62 s:

| Verdict | Loss | Freeze | Drain | Untouched calls | Waited, s in 130 |
|---|---|---|---|---|---|
| **Fails** for the drain's gap, and the lab ran 134 late | 211 | 186 | 206 | 229 | 11 |
| Void, since the lab ran 125 late | 209 | 142 | 56 | 129 | 2 |
| Passes | 244 | 235 | 52 | 187 | 5 |

That build [collects garbage during a takeover](cost-of-level-1.md). Later ones [do not](collector-in-a-takeover.md), and three runs of the loss alone give 460e35b 144, 125 and 87. Alternate runs give fcf2955 261, 207 and 303. The target of 80 is **missed**.

The other faults are single runs:

| Fault | Case | Worst | Target | Untouched calls |
|---|---|---|---|---|
| It led a store of three, and owned 1,190 calls, at 0b98746 | `leader` | 116 | 100: **missed** | 61 |
| The same at 29cb6d6, while the lab ran 3.4 s late | `leader` | 1,802; the run failed, also for three stale packets or requests | | 1,005 |
| It owned over 2,000 calls, at 0b98746 and 29cb6d6 | `crowded` | 115, 114 | 100: **missed** | 53, 59 |
| It was cut off from its phones alone, at 29cb6d6 | `phones` | 405 | 500 | 88 |
| It was lost in a boot storm, at 29cb6d6 on the crowded host | `storm` | 2,259; the run failed, with three false takeovers | 250: **missed** | 1,630 |
| `lease: 10ms`, 700 calls on three servers and 12 shared cores, at 7006e0d | | 64; the leases had grown to 19 to 31 | Under the rival's 60: **missed** | |

These have not been run since the lease was 160 ms. They are three runs each at 9c7f127 unless a row says otherwise:

| Fault | Case | Worst |
|---|---|---|
| Process killed | `killed` | 85, 82, 77 |
| Process frozen for 2 s | `frozen` | 102, 105, 83 |
| Fixed addresses, [re-INVITE alone](fixed-address-silence.md) | `fixed` | 385, 523, 422; 359 at 5480afc |
| The same with 1% loss, and audio on a sample of the calls | `fixed+lossy` | 1,019, 860, 861 |
| 45% of phones on TCP or TLS (`all-transports`), and 1% loss with slow phones (`lossy-phones`), once each at 816a05c | | 233 and 298 |

A short lease has a price when nothing fails. Each row ran side by side, on three servers:

| | 5ba84b4 | With the 30 ms default |
|---|---|---|
| 30 minutes on separate virtual machines with 1% loss between them and 60 calls, at 2dc3108 | No false takeover, never muted | No false takeover; muted five times, for about 45 ms in all |
| 5 minutes with busy programs on every core (`bench/silence/calm 300 20 OLD NEW`) | No false takeover, never muted | No false takeover; one lapse, of about 1 ms |
| An idle node, in cores, on a crowded machine | 0.29 | 0.33 |

So the default is slightly **less calm** than 160 ms, and a virtual machine that stalls for longer than its lease is replaced. [Set a longer lease](../docs/reference/leases.md#choosing-the-length) on such machines.

The rival is Kamailio, rtpengine, Redis and keepalived as a pair with 700 calls, on UDP without NAT ([method](../docs/internals/audio.md#the-rivals-silence)). Its speed depends on how often keepalived sends adverts.
The first two columns are from six pairs that ran at once, which may have slowed them. The last is from three runs on another rig, with the same load.

| Fault | Its defaults | 100 ms adverts | 10 ms adverts, its fastest |
|---|---|---|---|
| Machine lost | 3,090, 3,255, 3,350 | 268, 269, 344 | 60 to 62 |
| Frozen for 2 s | 2,463 to 2,503, then about 94,000 stale packets | 265 to 334, then 16,000 or more | 61 to 63, then 1,400 or more |
| Planned switchover | 646 to 653 | 68 to 193 | |

At its fastest the rival is as quick as Stayline is at that size, or a little quicker. It has no majority and no epoch, so a freeze or a partition gives it two owners. Its false failovers have not been measured.

### BGP

These are seeds 101 to 103 of `stayline lab run scenarios/small-server-loss.yaml [--bgp bird|frr]`, on 12 cores of a busy machine. The lease differed between runs, so the last column leaves it out.

| Addresses move by | Worst silence | From the report of the loss |
|---|---|---|
| ARP | 62, 63, 67 | 36, 39, 37 |
| BGP with BIRD 2.0 | 63, 161, 70 | 38, 39, 38 |
| BGP with FRR 8.4 | 123, 125, 163 | 100, 94, 104 |

The target is at most 50 more than with ARP, which FRR **misses**. One drain with each router lost no packet. BGP has not been timed at Harborline size.

### Sites

`far-sites` has 15 servers and 2,500 calls in three sites 70 ms apart, and its addresses take 100 to move. It loses the store leader's site, and later drains one. The two builds ran alternately on an idle machine, with the seeds 81001 to 81003.

| | 80de31e | a5f32a4 | Target |
|---|---|---|---|
| Worst silence at the loss, the move included | 1,626, 1,671, 1,405 | **424, 423, 464** | 500 |
| Its median | 1,151, 755, 872 | 320, 323, 322 | |
| Lost calls, and phones that did not ring | None | None | None |
| Gap in the drain, p99 | 154, 166, 139 | 60, 60, 60 | |
| Its worst | 354, 169, 166 | 267, 132, 77 | 100: **missed** |
| From dialling to ringing, median | 356, 328, 353 | 289, 289, 304 | 200: **missed** |
| Processor time of the whole machine, s | 3,752, 3,664, 3,754 | 3,972, 3,935, 4,086 | |
| Verdict | All pass | All **fail**, for one or two missing re-INVITEs | |

At 68b93fd, which handles re-INVITEs differently in calls that rang through a fault, seed 81001 passes with a worst silence of 424. That is one run.

`slow-moves`, whose addresses take 2 s to move, passes at 0c1c14d in one run on 24 cores. The worst silence is 2,656 at a server's loss and 2,710 at a zone's, against a target of 2,700. A stall of 0.5 s costs 564, and a drain 64.

## The other scenarios

Each row is the latest run with a fresh seed and all its audio. The whole lab ran inside one 8-core virtual machine, at bf9b9b9 or shortly before. A row that names a later commit ran on 8 or 10 cores of the 32-core machine. Times are in ms.
[The journal](merged-lab-runs.md) has the causes of the failures, and of those that were mended.

| Scenario | Seed | Verdict | Worst silence | Notes |
|---|---|---|---|---|
| `half-failures` | 22115 | Passes | 116 | It refused 23% of new calls. Its disks are frozen for 12 of its 75 s. |
| `pair-cut` | 91376 | Passes | 2,497 | |
| `blocked-ports` | 44386 | Passes | 2,520 | |
| `lossy-leader` | 220404 | Passes | 121 | |
| `busy-programs`, at 2ee7bed | 138556, 92756 | Both pass | Not kept | |
| `false-death` | 310868 | Passes | 347 | |
| `disks` | 92461 | Passes | 75 | |
| `site-loss` | 301458 | Passes | 470 | Its addresses take 300 to move. |
| `majority-loss`, at a192daf | 415522, 260108, 937415 | All pass | 14,660 in the last | The majority has no power for 15 s. Calls that ended meanwhile were billed up to 15.2 s short in the last. |
| `small-business` | 315671 | Passes | 59 | |
| `random-faults`, 200 in a row, at c6e706a | 137763 | **Fails** | 1,285, leaving out freezes of the majority | [A healthy server was replaced](bugs/lossy-server-has-its-peer-replaced.md), and three local phones [got a re-INVITE](bugs/local-phone-reinvited-after-a-reinvite.md). Every other limit held. |

The next scenarios need 32 cores. They ran on the same machines with 5 servers and a fifth of their phones and calls, 12,000 and 1,600. That finds faults, and says nothing about full size.

| Scenario, at a fifth | Seed | Verdict | Worst silence | Notes |
|---|---|---|---|---|
| `connections` | 18525 | Passes | 253 | Every called phone rang. |
| `cascade` | 123023 | Passes | 294 | |
| `last-server`, 4 of 5 lost | 52865 | Passes | 274 | |
| `bursts` | 235721 | Passes | 332 | The drain gap was 49. |
| `rolling-restart`, 5 drains | 135387 | **Void** | 144 | Every limit held, but the lab ran 127 late. No call was refused. |
| `fixed-addresses` | 231276 | Bills not judged | 341 | One bill was 1.2 s off. Every other limit held. |
| `lossy-phones` | 235824 | Passes | 174 | |
| `boot-storm` | 53741 | Passes | 743 | The lab ran 442 late. Another seed was void. |

These ran at full size on the 32-core machine:

| Run | Result |
|---|---|
| `busy-tenant`, three seeds on 16 cores at e95ccf3 | All pass. Set-up p99 was 73, 103 and 121, and no bill was over 320 off. Of two earlier seeds, one passed and one was void and failed. |
| `outage-at-peak`, on 16 cores beside other work, at e518d83 | Seeds 583014, 108271, 660413 and 374950 pass, and 851495947 keeps every limit with 30% of its audio. 950181 **fails**, for [nine packets just after the lease](bugs/packets-just-after-the-lease.md), whose cause has since been mended. No saved call was lost, and no bill was wrong. |
| `rolling-restart`, seed 604417, beside other work, at 2ee7bed | **Void and failing.** The lab ran 4.7 s late, and counted 34 stale packets and a drain gap of 1,171, which untouched calls had too. None of 23,978 calls was lost. |
| `all-transports`, at e95ccf3 | Passes; worst silence 92. All 3,315 connections were adopted within 162, those in a call within 61, and none was reset. |
| `cascade`, at e95ccf3 | Passes; worst silence 268. |
| `boot-storm`, at e95ccf3 | Passes; worst silence 924 (target 250: **missed**). An earlier run beside other work **failed** while the lab ran 4 s late, with a silence of 4,096, one false takeover and 198 calls wrongly refused. |
| Upgrade from c33e5c9 to 7c96f7d and roll-back, under 600 calls on 8 cores (`bench/upgrade/run`) | Passes; no call lost or refused, and no drain gap over 53. |

## Separate machines

These are single runs on virtual machines (AMD EPYC), one server on each, with fixed addresses and [the lab's commands for several machines](../docs/reference/lab.md#on-several-machines). The machines are joined by tunnels, with an MTU of 60,000 and a round trip of 2 ms.
A tunnel uses up to two of its machine's cores, and queues for seconds past about 75,000 packets a second. [The journal](separate-machines.md) has every run and its commit.

| Run | Machines | Result |
|---|---|---|
| `separate-machines`: power loss, clock steps, a partition, a freeze. 45% of the audio. | 12 servers of 4 or 5 cores | Every limit held, `actions_after_lease` too. None of 14,947 calls was lost, and the worst silence was 475. Three bills were over 1 s off, one by 3.6 s. The sampling makes the verdict `not_run`. |
| The same with all audio | 12 of 6 or 8 | **Fails.** The tunnels overflowed before any fault, and 410 calls were lost. No second owner, and records one to one. |
| 30 minutes with 1% loss between the servers, default settings, 300 calls with all their audio | 6 of 2, five of them members | Passes: no takeover, and no lease lapsed or was lengthened. The worst gap was 285. |
| `growth` with 3% of the audio, and 130 s of warm-up in place of 70 | 100 of 2; 5 members of 6 or 8, with transparent huge pages | **Void**, since the endpoints ran up to 8.8 s late, and it would have failed. See below. |
| `growth` with its own warm-up, at an older commit | The same; members of 8 | **Void and failing.** The store could not keep up with 2,300 set-ups a second, and 5 calls were lost. |

In the first of those `growth` runs, 600,000 phones registered and 80,000 calls were up. None of 111,666 calls was lost, and none had a second owner or record.

| | Growth | 12 servers, above | Aim |
|---|---|---|---|
| Worst silence, one server lost | 804 (median 270) | 461 | 1.25 times: **missed** |
| Worst silence, a rack of 8 with 6,646 calls | 2,692 (median 524) | | 1,000: **missed** |
| New calls refused with 503, beyond the 5 s after a fault | 339 | 0 | 0: **missed** |
| Calls left up, and so without a record in time | 18, placed by the late lab after it had hung up the rest | 0 | 0 |
| Cores that an idle server uses | 0.13 | 0.11 | flat |
| Cores that a server uses with 800 calls and 3% of their audio | 0.24 to 0.38 | | |
| A server's resident MB, at its peak | 291 to 319 | 141 to 151 | flat: **missed** |

Those runs are from before the ledger, and have not been repeated. Every member then applied each write in one loop, and that set the limit: the rack's calls took 2.4 s to claim, on top of some 600 new calls a second. The extra memory is the directory, which every server holds whole.
While all 100 servers started and loaded it at once, two were fenced and rejoined. One lease lapsed for a moment in the warm-up.

## Calls a second on separate machines

The traffic is a provider's, from `bench/calls/provider.yaml`: 20,000 phones, 40% of calls from carriers, 40% to them and 20% internal. One tenant makes 60% of the calls and one trunk carries 70%.
Each call through a trunk is counted against two limits, talks for 0.1 to 0.3 s without audio, and gets a durable record, which is checked afterwards. Four machines play the ends:

    calls -cluster node.yaml -scenario bench/calls/provider.yaml -hosts A,B,C,D -share 0 -start SECONDS -rates 13000 -for 10m

The machines are those [above](#separate-machines), with fixed addresses and `lease: 500ms`. A round trip takes 2 ms, the tunnels cost two thirds as much CPU as the servers, and some hosts took up to three of a machine's cores away.
Set-up is from the first INVITE to the 200 OK, so it includes the challenge and the network. Carriers send to any server. Trunks have [`address: any`](../docs/reference/trunks.md#a-very-busy-trunk) unless they are called pinned. Each row but the last is one run.

| With 32 servers of 4 cores and 5 members of 8 | Refused with 503 | Set-up p50; p99, ms | Records |
|---|---|---|---|
| 7,000; 10,000; 13,000 a second, each for 12 s | None | 96; 209. 112; 236. 166; 367 | |
| 16,000 for 12 s | 4.6% | 233; 746 | |
| 13,000 for 10 minutes | 1.4%, so 12,820 a second were set up | 143 to 219; 624 to 969, by share | 7,694,096, one for each call that was set up. 178 had a length more than 50 ms off, all of one share, whose machine was starved. |
| 13,000 for 108 s, in which the leader lost power, and later all members for 3 s | 7.0%, and 13% before any fault | 186 to 262; 751 to 3,570, by quarter | 1,306,343, one for each call. 3,431 had a length more than 50 ms off. |
| 10,000 and then 13,000, for 30 s each, in three later runs whose leader's host took 1.2 to 1.6 of its cores | 3 to 13%, and then 23 to 27% | 259 to 398; 1,132 to 1,398 | Right in the one run whose check was not cut short |

The target of 13,000 for 10 minutes at a p99 under 100 is **missed**. In the long run three members fell behind the log, two of them for good. None did with the build of the last two rows, which has not run for as long.
We put that build's worse figures down to the leader's host, but have not shown it.
The power losses dropped unsynced writes. No answered call was cut off or lost its record, and no server was replaced. The leader's cost no lease. The wrong lengths that we looked at were of calls whose 200 OK waited out the outage, and which were billed 0 for up to 0.3 s.

| Calls a second without a failure and with p99 under 500, for 8 s, with 3 members of 8 cores | 3 servers of 2 cores | 24 of them | Times |
|---|---|---|---|
| The first release, with pinned trunks | 300 | 500 | 1.7 |
| With the ledger | 800 | 5,000 | 6.3 (target 5) |

The steps were of 100 for 3 servers, and of 500 or 1,000 for 24.

On one busy machine, three members used 2.5, 2.5 and 2.7 ms of CPU for each call at 1,000 a second, with their archives and grantors (`-member-cores 4 -cores 6 -pinned -for 12s`). The target of 1.7 is **missed**.
The first release could not carry that rate in alternate runs: it spent 5.0 to 5.2 ms for each call offered, and 60% of them failed. [The journal](ledger-at-size.md) has the profiles.

## Calls for each core

Relayed calls, kernel time counted, from `go run ./bench/relay -rounds 1 -length 3s` ([method](../docs/internals/audio.md#measuring)) on a machine that ran nothing else. rtpengine 10.5 ran in user space.
The figures are of two runs. A third gave none, because its host starved it and it was stopped at its time limit.

| Calls | Packet ring | Sockets, without privileges | rtpengine | Ring against rtpengine | Sockets against rtpengine |
|---|---|---|---|---|---|
| 700 | 1,764, 1,891 | 752, 734 | 369, 361 | 4.8, 5.2 | 2.0, 2.0 |
| 4,000 | 1,996, 1,901 | 735, 709 | 483, 467 | 4.1, 4.1 | 1.5, 1.5 |
| 700, SRTP | 1,521, 1,489 | 843, 654 | 352, 329 | 4.3, 4.5 | 2.4, 2.0 |
| 4,000, SRTP | 1,538, 1,668 | 633, 632 | 471, 461 | 3.3, 3.6 | 1.3, 1.4 |

The aims are 4, 1.3 without privileges and 2 with SRTP, at under 0.01% loss and an added p99 of 2. No packet was lost, and the ring added 1.6 to 1.8. At 4,000 calls the ring's margin is within the noise, which is about a tenth.
Sockets **miss** the delay at 4,000 calls, with 2.3 and 2.4, or 2.8 and 4.9 with SRTP, and once had 2.02 at 700 with SRTP. At 4,000 calls rtpengine added 3.6 to 39.

On 24 cores of a machine with other work, three runs of 2 s without SRTP put the ring at 5.0 to 5.3 times rtpengine with 700 calls and 4.4 to 5.8 with 4,000. But two of the three **missed** the delay, with 3.9 to 7.1, and in those sockets lost 0.5 and 1.1% at 4,000 calls.

The ring alone, in three runs of `go run ./bench/relay -relays ring -srtp false -rounds 1 -length 2s` on an idle machine with 32 AMD EPYC cores:

| Measure | Each run | Target | Further flags |
|---|---|---|---|
| µs for each packet, 700 calls | 6.6, 6.0, 5.7 | 3.5, **missed** | `-calls 700` |
| The same, 4,000 calls | 5.0, 5.0, 5.6 | 3.5, **missed** | `-calls 4000` |
| 4,000 calls on 12 servers, both ends on one | 9.2, 10.1, 9.3 | | `-calls 4000 -cores 16 -servers 12` |
| The same with every call across two, at an added p99 of 6.2 to 6.4 | 10.5, 12.8, 11.2, or 1.2 times | 1.4 times | The same, and `-across 1` |
| Loss with 12,000 calls on 8 cores, at an added p99 of 2.1 to 4.0 | none in any | under 0.01% | `-calls 12000 -cores 8` |
| Loss with 15,000 | 1.5%, 5.1%, 1.2% | | `-calls 15000 -cores 8` |

Four fifths of the ring's cost is the kernel's. [Forwarding in the kernel](kernel-forwarding.md) is cheaper for plain calls within one server and dearer for all others, and is not part of the product.

## Signalling

| Measure | Each run | The rival | Command |
|---|---|---|---|
| Set-up p99 at 2,000 calls a second for 30 s, on 12 cores, without audio | 163, 191, 153; no call failed | See below | `go run ./bench/calls -binary ./stayline -systems stayline -cores 12 -p99 1s -rates 2000,2000 -for 30s` |
| The same over the next 30 s, in which the store compacts | 565, 432, 380; no call failed | | |
| Set-up p99 at 50 calls a second, challenge included (aim 15) | 13.3, 14.2, 13.7; earlier runs 14.6, 14.9, 15.5 | 12.1, 11.3, 13.6 on a busy host; 7 on a quiet one | `… -rates 50 -for 12s` |
| Authenticated refreshes each second, on two cores | 37,503, 34,913, 32,828 | | `go run ./bench/register -binary ./stayline -cpus 0,1 -for 2s` |
| The same, challenged every time | 18,132, 21,082, 20,184 | | |
| Seconds for 60,000 cold registrations on UDP, ten servers (aim 5) | 1.9, 2.1, 2.0 | | `… -servers 10` |
| The same, one server on two cores | 6.3, 6.4, 6.0 | | |

Stayline's figures are from commit 29ccf13 on a quiet machine, before the ledger. [Short runs of a recent build](cost-of-the-fixes.md#with-nearly-all-fixes) sustained 2,000 a second, and 3,500 in one of three. At 29ccf13 the [check of the records failed](call-rate.md#holding-the-rate), on bills 2 to 3 ms short, and passes since. On a busy host the two periods had 252 and 751.
2,000 a second is not shown for more than a minute.

### Calls a second beside the tuned rival

    go run ./bench/calls -binary ./stayline -p99 500ms -for 8s

Each system has 6 cores of an idle machine, and carries challenged calls between 4,000 phones of uneven tenants, without audio. Every record is checked. Stayline runs three nodes, all members.
The rival runs an independent Kamailio and rtpengine on each core, with rtpengine in user space. It replicates and syncs nothing. Rates rose in steps of 500, or 1,000 for the rival, and the builds ran alternately.

| Three runs each, with no failed call | Calls a second before p99 first passed 100 ms | Before it passed 500 ms | CPU for a call at that rate, ms |
|---|---|---|---|
| fcf2955 | 500, 500, 1,000 | 1,500, 1,500, 1,500 | 3.5, 3.6, 3.3 |
| 460e35b | **1,000, 1,000, 1,000** | 2,000, 2,500, 2,500 | 2.6, 2.1, 2.1 |
| The tuned rival | 4,000, 5,000, 5,000 | 5,000, 5,000, 5,000 | 1.1, 1.1, 1.0 |

The targets of 10,000 a second, 2.5 times the rival and 0.55 ms are **missed**. A call is cheaper at a higher rate: at 1,500 a second, 460e35b takes 3.0 to 3.2 ms.

In runs of 10 s with a takeover, the p99 until the callee rings was 527, 32 and 57 (aim 300: **missed** in one). A phone repeats an INVITE that went to the dead server only after 500.

## Overload

Three servers of two cores, all members, were offered 4,200 calls a second for 20 s, three times the rate that they had sustained. Two such runs shared one 32-core machine.

```sh
go run ./bench/calls -binary ./stayline -systems stayline -scenario bench/calls/provider.yaml -cores 6 \
   -p99 500ms -rates 1000,1400,1800,2200,2600 -for 2s -overload 3 -overload-for 20s -crash
```

| The excess comes from | Calls set up each second | Set-up p99, ms (aim 500) | Refused within 100 ms (aim 99%) | Other tenants' calls served |
|---|---|---|---|---|
| All tenants | 1,930; 1,944 | 753; 793: **missed** | 96.6; 95.1%: **missed** | |
| One tenant | 2,087; 2,120 | 468; 549: **missed** in one | 98.99; 97.8%: **missed** | 100; 100% |
| One tenant, and a server is lost | 1,866; 1,763 | 528; 496: **missed** in one | 97.8; 98.4%: **missed** | 99.9; 100% |

No call was lost or misbilled. Each survivor had claimed its 405 to 469 calls 76 to 138 ms after reopening their audio (aim 100).

## Connections

`all-transports` loses one of 12 servers, with 60,000 phones and 8,000 calls. 45% of the phones are on TCP or TLS, and 80% would take 30 to 90 s to reconnect.
These are three runs at c0a37ff with all audio and shortened phases. An address had one backup then. It now has three, which [makes marks slower](cost-of-the-fixes.md#with-connections):

    bench/adoption/run ./stayline scenarios/all-transports.yaml

| | Each run | Aim |
|---|---|---|
| Called phones that rang, of 500 | 500, 500, 500 | All |
| Connections adopted; reset | 3,369; none, in each | At most 1 in 1,000 reset |
| From the address until the last of about 550 phones in a call was adopted | 70, 66, 149 | 100: **missed** in one |
| The same for all phones | 195, 176, 293 | 2,000 |
| Worst silence | 127, 111, 241 | No worse than without adoption, which gave 141, 94 and 501 in alternate runs at e4b463e |
| Marks confirmed within 0.5; 1; 2; 4 ms | 68 to 70%; 87 to 88%; 97 to 98%; 99.7% | 99% within 1: **missed** |

Each message to a phone on TCP or TLS waits for one mark. The cluster made about 1,900 a second, on a machine with half of its cores busy.
All six runs failed one limit of the judge, with and without adoption: 6 to 10 ends got a re-INVITE that they did not need. That has since been mended.
Phones in a call now wait until all of their address's connections are adopted. [One later run](#the-other-scenarios) has that rule.

`connections` has a freeze, a loss and then the heir's loss. It has been run only [at a fifth of its size](#the-other-scenarios).

## Lamps

20,000 phones on UDP each watch ten colleagues, and make 100 internal calls a second. Three servers and three separate members share 12 cores with the phones, on loopback.
After 12 s one server's process is killed. A lamp's delay runs from what the watched phone sent until the watcher has the NOTIFY. These are seeds 1 to 3 at 0b98746, on a busy host:

    go run ./bench/lamps -binary ./stayline -for 12s -seed 1

| | Each run | Aim |
|---|---|---|
| Delay undisturbed, p50; p99 | 10, 12, 11; 51, 50, 41 | p99 under 200 |
| Delay in the 12 s after the loss and until the last call ends, p99; worst | 1,287, 1,326, 1,255; 2,385, 2,301, 2,477 | p99 under 200: **missed** |
| Lamps wrong at the end, of 200,000 | 0, 0, 0 | None |
| Worst silence through the loss | 78, 103, 186 | No worse than with `-lamps 0`, which gave 62, 63 and 63: **missed** |
| Seconds until all phones have registered and lit their lamps | 29, 31, 28 | |

## Memory

`bench/memory/run ./stayline FOLDER --audio-sample 0.01` runs 6 servers with 5,000 phones and about 700 calls each for an hour, and freezes or cuts off the busiest every 90 s. On one 8-core machine no call of 114,357 was lost, and the worst silence was 222.

| Resident MB | Minute 10 | Minute 30 | Minute 60 | Most |
|---|---|---|---|---|
| Servers that are not members (aim 250) | 137 to 215 | 127 to 243 | 134 to 247 | 322, with four of the six waiting for work ‡ |
| Members that are not servers | 506 to 514 | 560 to 566 | 584 to 591 | 602 |

‡ That hour is from before the collector's present pace. The same load on two servers, 15,000 phones and 2,000 calls each for 70 s, peaked at 320 MB then and at 276 now (aim 250: **missed** at three times a server's share).
Each provisioned phone with a number of its own adds about 270 bytes to every node.

## Runs without a counterpart

`sites-quarter` ran with 64b17d3 alternately with [97261f7](../docs/performance.md#sites), but the host starved all three of the older build's runs, so they compare nothing. Its cores waited for 486 to 2,877 s, against 6, 9 and 844.
Seed 619407 did not end within 6 minutes. Seed 152886 failed with silences of 1,024, 1,926 and 917 at the three faults and 11,440 between them, and lost no call. Seed 947531 reached 3,177 of its 7,500 calls, and lost 2,264.

`bench/silence/run loss` passed three times with fcf2955, with worst silences of 142, 127 and 111. The results of the alternate runs of 87de340 were not kept, by mistake.
