# Where the time goes

## The questions

These were written before any machine was started. The main job at full size needs about 60 cores, and has never been run to its end.

1. With 36 servers in two sites 70 ms apart, 250,000 phones and 30,000 calls, how long does each phase take beside its limit, and what do the machines do meanwhile?
2. What gives way first at 1,000 set-ups a second and beyond, when a site is lost in the middle?

The smallest cluster that answers them has 36 servers, 5 members, 18 machines for the endpoints, and one that observes.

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

## What it found

### The first run: the ledger stopped

On 5cdc119e, with 3 cores a server and 10% of the audio, **no write was committed for 68 s after the site's loss**, and 4,169 calls were lost. The run is void, since the lab was up to 40 s late, but the lab did not cause that.
The directory took 37.6 s. Detection took 539, 670 and 697 ms, the fence 1.4, 1.7 and 1.9 s, and the last claim 79 s.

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

Neither shows in a small cluster, and the second not in the lab's own network, which deals addresses to the sites in turn.

## A hundred servers

The question, written before the machines were started: does `growth` pass with 100 servers now, and does a rack's loss take under 1 s, where it [took 2.8](separate-machines.md#with-the-ledger)?
It needs 100 servers of 3 cores, 5 members of 6, and 30 machines of 4 for the endpoints.
