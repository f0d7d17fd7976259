# The figures at level 3

These were the manual's figures until level 4, with every run, seed and commit. "This build" is the one that the first table names. [Performance](../docs/performance.md) has today's, and [past runs](past-runs.md) the older ones.

## How the figures are measured

Unless a section says otherwise, one virtual machine with 32 AMD EPYC cores ran the servers and the simulated phones, and nothing else. This build and the earlier release fcf2955 ran alternately, three times each.
Every run is given, and times are in milliseconds. The rival is Kamailio with rtpengine 10.5 in user space.

Not all figures are from one commit. [The journal](past-runs.md) has the older runs in full.

| Figures | Commit |
|---|---|
| Set-ups a second, registrations and calls for each core | 87de340 |
| `harborline`; `sites-quarter` | 3a3a36c; ddd866a6 |
| `far-sites`; `slow-moves` | a5f32a4; 0c1c14d |
| The other scenarios, rooms, idle cost and `growth` | Other builds of this release |
| Those marked † | Builds from before this release's work. They have not been repeated, and some shared their machine. |

## Silence

Silence is the longest stretch in which one end sent audio and the other got none, detection included. An undisturbed call reads 20 to 40.
After a loss, the lease ends at about 30, the fence takes 7 to 20 more, and the anchors open 5 to 15 after that. With the packets' own spacing, [the floor](short-lease.md#the-roofline) is about 70.

The load is 12 servers, 60,000 phones (90% behind NAT) and 8,000 calls with all their audio, and the lost server owns about 800 calls. 30% of the phones are on TCP or TLS.
The scenario loses a server, freezes one for 2 s and drains a third. Its other seeds were 734119 and 508263.

    stayline lab run scenarios/harborline.yaml --seed 280501

| Worst silence | This build | fcf2955 | Target |
|---|---|---|---|
| The loss | 139, 210, 103 | 297, 108, 194 | 80: **missed** |
| The freeze | 108, 90, 83 | 1,228, 111, 98 | 80: **missed** |
| The drain | 80, 71, 48 | 61, 79, 42 | 200 |
| Untouched calls | 116, 448, 103 | 700, 110, 96 | 60: **missed** |
| Verdict | Pass, **void**, pass | **Void**, pass, pass | |

No run lost a call or broke a limit. In the void runs the host took the cores away for 145 and 192 s in all, against under 9 s in the others, and the lab itself ran 400 and 544 late.
Such stalls also lengthen the lease, and a machine that stalls for longer than its lease is replaced. [Set a longer lease](../docs/reference/leases.md#choosing-the-length) on such machines.
In 30 minutes with 1% loss between three servers, the default lease caused no false takeover, and muted a server five times, for about 45 in all.† `bench/silence/calm` counts these.

| Cases of `bench/silence/run ./stayline CASE`† | Worst silence | Target |
|---|---|---|
| `leader`: the lost server led the store | 116, and 1,802 in a failed run on a stalling host | 100: **missed** |
| `crowded`: it owned over 2,000 calls | 115, 114 | 100: **missed** |
| `killed`: only its process died | 85, 82, 77 | |
| `phones`: it was cut off from its phones alone | 405 | 500 |
| `storm`: all phones were booting | 924 in the whole `boot-storm`, and up to 4,096 in failed runs on a stalling host | 250: **missed** |
| `fixed`: addresses cannot move | 359 to 523, or 860 to 1,019 with 1% loss | |

The rival, as a pair with Redis and keepalived, carried 700 calls on UDP without NAT ([method](../docs/internals/audio.md#the-rivals-silence)). With that load and `lease: 10ms`, Stayline's worst silence was 64, which **misses** the target of beating the rival's fastest setting.†

| The rival's silence† | Its defaults | 100 ms adverts | 10 ms adverts |
|---|---|---|---|
| Machine lost | 3,090 to 3,350 | 268 to 344 | 60 to 62 |
| Frozen for 2 s | 2,463 to 2,503, then about 94,000 stale packets | 265 to 334, then 16,000 or more | 61 to 63, then 1,400 or more |

The first two columns are from six pairs that ran at once, which may have slowed them. The rival has no majority and no epoch, so a freeze or a partition gives it two owners.

### Sites

`sites-quarter` has 9 servers, 62,500 phones (60% on TLS) and 7,500 calls with all their audio, in two sites 70 ms apart. **It fails.** These figures are from seed 772011, in which the lab's own audio ran 824 ms late, where 100 ms are allowed.

| | Measured | Target |
|---|---|---|
| Worst silence with one server lost | 314 ms | 270 ms: **missed** |
| Worst silence with the store leader's site lost | 345 ms | 300 ms: **missed** |
| Worst gap in a site's drain | 580 ms | 80 ms: **missed** |
| Worst silence of any call | 3,185 ms | |
| Saved calls lost; false takeovers | 0; 0 | 0 |
| New calls wrongly refused | **206** | 0 |
| Stale packets; bills with a needless doubt | **2; 1** | 0 |

[Three runs of earlier builds](scenarios-at-level-4.md) had up to 1,325 ms for the site's loss, and one on a starved host lost 48 calls. [The journal](new-calls-between-sites.md) has the bottlenecks, and [the runs of the smaller scenarios](sites.md).

`far-sites` has 15 servers and 2,500 calls in three sites 70 ms apart. The loss of the leader's site costs 424, 423 and 464, of which the addresses take 100 to move, against a target of 500.
A site's drain costs 267, 132 and 77 (target 100: **missed**), and a call rings after a median of 289 to 304 (target 200: **missed**). All three runs failed for one or two missing re-INVITEs, and one run after the fix passed.

In one run of `slow-moves`, whose addresses take 2 s to move, a server's loss costs 2,656 and a zone's 2,710 (target 2,700: **missed**). A stall of 0.5 s costs 564, and a drain 64.

### BGP

In `stayline lab run scenarios/small-server-loss.yaml [--bgp bird|frr]`, the audio is back 36 to 39 after the loss is reported with ARP, 38 to 39 with BIRD 2.0, and 94 to 104 with FRR 8.4.†
The target is at most 50 more than with ARP, which FRR **misses**. BGP has not been timed at Harborline size.

### Connections

`bench/adoption/run ./stayline scenarios/all-transports.yaml` loses a server with about 3,300 connections on TCP or TLS. None was reset. All were adopted within 162 to 293, and those in a call within 61 to 149 (target 100: **missed** in one of four runs).†
Each message to such a phone waits until a backup confirms its mark. With one backup, 87% were confirmed within 1 ms (target 99%: **missed**) and 99.7% within 4.† Today's three backups [are slower](cost-of-the-fixes.md#with-connections).

## The other scenarios

These are from `stayline lab run scenarios/NAME.yaml`. Most are single runs, and most of those marked † had 8 to 16 cores.

| Scenario | Verdict |
|---|---|
| `harborline-menus` | Passes, with a worst silence of 226. |
| `harborline-browsers` | **Fails** for [a drain's gap of 343](bugs/drain-gaps-with-many-browsers.md), with the lab 421 late. No call was lost. |
| `contact-centre-full`, `crowded-machine` | No limit was broken, and the worst silences were 212 and 228. Their audio was sampled, which makes the verdict `not_run`. |
| `hundred-servers` | **Fails.** Its servers [saturate 32 cores](hundred-servers.md), and refuse 84% of the calls. |
| `random-faults`, 200 in a row | Passes. |
| `rolling-restart` | Void, with the lab 243 ms late. It broke no limit, and its worst [drain's gap](bugs/drain-gap-in-a-rolling-restart.md) was 182 ms. |
| `long-recordings`, `stress-drain-late-offers` | Pass. |
| `centre-in-two-sites` | Passes, with a worst silence of 558. |
| `outage-at-peak` | Passes on [five seeds](scenarios-at-level-3.md#at-full-size). |
| `all-transports`, `blocked-ports`, `boot-storm`, `busy-programs`, `busy-tenant`, `cascade`, `disks`, `false-death`, `half-failures`, `lossy-leader`, `majority-loss`, `pair-cut`, `site-loss`, `small-business`† | Pass. |
| `bursts`, `connections`, `last-server`, `lossy-phones`† | Pass at a fifth of their size. |

## Signalling

    go run ./bench/calls -binary ./stayline -systems stayline,tuned -cores 6 -p99 500ms -for 8s

Each system has 6 cores, and carries challenged calls between 4,000 phones of uneven tenants, without audio. Every record is checked. Stayline runs three nodes, all members.
The tuned rival runs an independent Kamailio and rtpengine on each core, and replicates and syncs nothing. `-rates` rose in steps of 500, or 1,000 for the rival.

| | This build | fcf2955 | The tuned rival | Target |
|---|---|---|---|---|
| Calls a second at a p99 under 100 | 1,000 in each | 1,000 in each | 4,000 in each | 10,000, and 2.5 times the rival: **missed** |
| At a p99 under 500, with none refused | 2,500, 2,500, 1,500 | 1,500, 2,000, 1,500 | 4,000, 5,000, 5,000 | |
| CPU for a call at 1,500 a second, or the rival's 4,000 | 2.9, 3.1, 3.1 | 3.3, 3.5, 3.2 | 1.2 in each | 0.55: **missed** |

A call is cheaper at a higher rate: it takes about 6 ms of CPU at 500 a second, and 2.1 at 2,500. The host was busier during fcf2955's runs, here and in the next two tables, so small differences prove nothing.

A phone repeats an INVITE that went to a dead server only after 500, which delays a few calls in a takeover.

Registrations are from `go run ./bench/register -binary ./stayline -cpus 0,1 -for 2s`, with 60,000 phones on UDP and one server on two cores.

| | This build | fcf2955 |
|---|---|---|
| Seconds until all have registered | 4.6, 4.6, 4.5 | 5.7, 5.8, 6.2 |
| Refreshes a second | 26,300, 24,200, 20,900 | 21,800, 18,800, 19,300 |
| The same, challenged every time | 15,300, 15,300, 11,800 | 11,800, 10,800, 10,900 |

### Overload

Three servers of two cores were offered 4,200 calls a second for 20 s, three times the rate that they sustained (`bench/calls -scenario bench/calls/provider.yaml -overload 3 -overload-for 20s -crash`).†
They set up 1,760 to 2,120 a second, even with one server lost, and lost or misbilled none. The p99 was 468 to 793 (target 500: **missed**), and 95 to 98.99% of refusals came within 100 (target 99%: **missed**).
When one tenant made the excess, at least 99.9% of the others' calls were served.

### Lamps

In `go run ./bench/lamps -binary ./stayline -for 12s`, 20,000 phones each watch ten colleagues, and make 100 calls a second on three servers.† They light all their lamps in about 30 s.
A lamp then follows its phone within 41 to 51 at p99. In the 12 s after a server is killed, that is 1,255 to 1,326 (target 200: **missed**), and no lamp is wrong at the end.
The worst silence was 78 to 186, which **misses** the 63 of the same run without lamps.

## Calls for each core

These are relayed calls, with the kernel's time counted ([method](../docs/internals/audio.md#measuring)):

    go run ./bench/relay -calls 4000 -srtp false -rounds 1 -length 2s

| | Calls for each core | Times rtpengine | Target |
|---|---|---|---|
| The packet ring | 1,805, 1,720, 1,646 | 3.7, 3.6, 3.5 | 4: **missed** |
| The same in fcf2955 | 1,639, 1,951, 1,877 | | |
| Sockets, without privileges | 706, 744, 648 | 1.5, 1.6, 1.4 | 1.3 |
| rtpengine | 483, 473, 466 | | |

No packet was lost. The ring takes 5.7 to 6.2 µs for a packet (target 3.5: **missed**). It adds a delay of 1.7 to 1.8 at p99, and sockets add 1.8 to 2.7 (target 2: **missed** in one run).
With SRTP, a core relays 1,540 to 1,670 calls on the ring and 630 on sockets.†

Eight cores carried 12,000 calls without loss, and lost 1 to 5% of the packets of 15,000.† Four fifths of the ring's cost is the kernel's, and [forwarding in the kernel](kernel-forwarding.md) is cheaper only for plain calls within one server.

### Rooms

With G.711, a core mixes 1,730 seats in rooms of 5 and 2,250 in rooms of 200, or 1,580 if half use SRTP. These are medians of three runs on a busy machine, which differed by up to 12%:

    go run ./bench/relay -calls 500 -cores 2 -relays ring -length 5s -room 5

Opus costs far more. In `go test ./internal/media/mixer -run NONE -bench Frame`, a core mixes about 800 such seats in rooms of 200, 300 in rooms of 20, and 110 in rooms of up to 5.

## Memory and idle cost

`bench/memory/run ./stayline FOLDER --audio-sample 0.01` runs 6 servers with 5,000 phones and 700 calls each for an hour, with a fault every 90 s.†
At the end, servers had 134 to 247 MB resident, and members 584 to 591. With three times its share, a server peaked at 276 MB (target 250: **missed**).

On separate machines, an idle server with its warden takes 0.14 of a core among 12 servers, and 0.15 among 100 (target 0.05: [**missed**](idle-cost-and-size.md)). A member with its grantor takes 0.33 and 0.62.

## Separate machines

These are single runs on virtual machines with fixed addresses, by [the lab's commands for several machines](../docs/reference/lab.md#on-several-machines). Tunnels joined the machines, with a round trip of 2 ms, and overflowed past about 75,000 packets a second.

| Run | Result |
|---|---|
| `separate-machines` on 12 servers: power loss, clock steps, a partition and a freeze† | With 45% of the audio every limit held, and the worst silence was 475. With all of it the tunnels overflowed, and the run **failed** with 410 calls lost. |
| `bench/growth/run` on 100 servers, with 600,000 phones, 80,000 calls and 3% of the audio | **Fails**, for three false takeovers of starved machines, 120 wrong refusals and three bills up to 2.8 s short. None of 111,542 calls was lost. A server's loss cost 456, and a rack's 2,777 (target 1,000: **missed**). |

### Calls a second on separate machines

With `bench/calls -cluster node.yaml -scenario bench/calls/provider.yaml`, 3 servers of 2 cores set up 800 calls a second at a p99 under 500, and 24 set up 5,000.†
32 servers of 4 cores and 5 members of 8 set up 12,820 a second for 10 minutes, with one record for each call. They refused 1.4%, and the p99 was 624 to 969, so the target of 13,000 at a p99 under 100 is **missed**.
Three later runs, whose leader's host was busy, refused 23 to 27% at that rate. [The journal](past-runs.md#calls-a-second-on-separate-machines) has the method.

## Operations

These are from one run at each size of `go run ./bench/operations -binary ./stayline [-scale 10]`, with 12 servers and 3 members on 8 cores.† Calls and registrations are written straight into the store, but for the 700 that are drained.

| Seconds to | 60,000 phones, 8,000 calls | 600,000 and 80,000 |
|---|---|---|
| Import all phones; change all their passwords | 1.0; 1.1 | 10; 17 |
| `export`, and `apply` of everything | 0.5, 0.7 | 3.4, 8.9 |
| `status`; `hangup` | 0.07; 0.15 | 0.1; 0.11 |
| List all calls, phones and registrations | 0.1, 0.3, 0.9 | 1.4, 3.0, 9.4 |
| `drain` a server with 700 calls | 1.9 | 2.1 |

Importing 60,000 numbers takes 1 s, and a dry run about as long as its import. With `-servers 3 -members 1 -archived N`, and the file in memory:

| | 15 million records | 50 million, on a busy machine |
|---|---|---|
| `records --id` | 0.13 s | 0.6 s |
| A page of 100, at any depth | | 0.02 to 0.09 s |
| One tenant of 400, as CSV | 2.2 s | 17 s |
| All, as JSON | 4 min | 27 min |

A backup runs at the pace of an export, and a restore adds a million records in 60 s. With 600,000 phones on 2 cores, `backup` took 17 s and 76 MiB, and `restore` about 65 s and 1.1 GiB.
