# A survivor's work when a site goes

## Problem

A site's servers are suspected one by one. Each suspicion made two plans, and each loan and report rebuilt all of the relay's routes. The loans also waited on the call loop.

A test showed something worse. The list of a suspect's calls is read ahead, by the addresses that the survivor expects to inherit. Each further suspect added addresses, so all but the last lists were thrown away, and read again after the fence.

## Changes

**From the third suspect on, no plan is made for a list.** It is read by all the addresses of which the survivor is a standby. It can inherit no others while each lost address has a standby left. The first two lists are read again at their reports.
The fences then share one plan. A list that still falls short is read again after the fence, as before.

**A loan, a report or a new tenure replaces only its own addresses' routes.** A new view still visits every address.

| One survivor, ms, three runs each in turn | Before | After |
|---|---|---|
| Planning for half of 12 servers | 1.1, 0.9, 1.0 | 0.3, 0.4, 0.6 |
| Of 36 | 6.9, 6.3, 6.7 | 1.9, 1.7, 2.2 |
| Of 100 | 42, 45, 49 | 7.5, 8.2, 7.8 |
| Routes for half of 100 | 50, 52, 48 | 6.8, 8.6, 6.7 |

The benchmarks are `BenchmarkTheLossOfASite` in package takeover and `BenchmarkRoutesForALostSite`. The check at each report came later, and one run with it read 0.5, 2.5 and 10.6.

The lab lost the leader's site with 6 servers, 900 calls and 70 ms between the sites, on five cores of a shared machine. The new build also had the [cheaper notes](cheaper-notes.md). All twelve runs passed, with no false takeover.

| ms | Before | After |
|---|---|---|
| Worst silence | 291, 266, 481, 289, 288, 260 | 237, 273, 1,054, 259, 252, 258 |
| Reported | 260, 229, 288, 210, 219, 218 | 208, 233, 680, 198, 209, 207 |
| Last call claimed | 1,471, 1,231, 1,198, 1,446, 1,260, 1,230 | 753, 873, 1,585, 1,338, 1,020, 1,057 |

The report at 680 ms fits a lease that a stall had stretched to 640, but that run's logs were not kept. The fourth run has the same seed. So small a cluster shows little change in the silence, and claims some 300 ms sooner.

## Loans stay on the call loop

The gate now sets a loan's end without a transaction, so there is nothing to batch. In a run like those above, the twelve loans were timed on the loop. Seven waited 16 to 220 µs.
The other five waited 1.4 to 6 ms, and four of those were behind another loan that was opening its anchors. A goroutine of their own would keep that wait, and would need a lock round the copies and a second rule for the order of a loan and its fence.

## What stood in the way then

- Opening an anchor takes 9 µs, of which 55% is page faults on new memory. A survivor that inherits 1,600 would have its last address open after 14 ms. Anchors made in advance would save half of that, for memory on every standby.
- The rest is the lease of 160 ms, the way of the loan, and the spacing of packets: about 230 ms.

## One list and one deal

That left fixed addresses out, which have no standbys. With 36 servers an heir took 0 to 3 addresses and 160 to 1,463 calls, and the worst 1% of the silences were all at the two busiest.
Until two thirds of a site were fenced, the plan gave its addresses to dead neighbours. Each later fence dealt them anew, and had all 18 losses listed again. All 18 survivors wrote all 18 fences, some three times, and 320 KB of the root's log waited for the link to the tie-breaker.

| Question | Options | Choice |
|---|---|---|
| Who gets a call that is filed under an address which is out of reach? | Its address's heir, with a stable deal of addresses. Or any survivor, by a hash of the call. | The hash. A deal of addresses is only as even as they are busy, and its input changes as the heirs write. It needs a query of level 5. |
| Which hash? | The ledger's 256 slots, a remainder, or rendezvous. | Rendezvous. 14 slots each are uneven by a quarter, and a remainder changes nearly every call when two survivors disagree about one server. |
| When is a site listed? | At each suspicion, by a wider share. Or at the reports, when the suspects are known. | At the reports. The list still comes before the server is quiet. This replaces the rule above. |
| When is it listed again? | At each fence, or only if the share has grown. | If it has grown. |
| Does a call wait for its heir's fence, if that is suspected? | | Not once over two servers are lost. A suspect that lives bids too, and one claim wins, as `model/reopen.pml` has it. |
| Who writes the fences? | One write for the site, or the same writes from few. | Three servers in each site, and all after the time of a write. One write would wait for the longest lease, and fail if any entry had changed. |
| How does the deal know the load? | The ledger weighs the calls that are left. The fence names the busy. Each server publishes a rough count of its anchors. | The count, which stands still in a takeover. The others change between a list and the next, and were not built. |

The count came second. With the hash alone the holder of the busiest trunk still took 1,211 calls, since 550 had an end there, and it had twice the median's anchors. A server with over 1.5 times the median is now left out.

### What each change gained

With 36 servers on separate machines, heirs took 160 to 1,463 calls before the hash, and 616 to 810 with it, but for that one. The lists of 15 of the 18 lost servers came after 440 ms in place of 1,100, but most of that is [the ledger's](ledger-window.md).

The lab lost the leader's site with 10 servers, fixed addresses and 700 calls, on six cores of a busy machine. Each row is the same build less one change, and the rows ran in turn with four seeds. Times are in ms from the fault.
No run had a false takeover or a lost call. Each failed for probes that a carrier sent to a dead address, and two for one refusal. In the eight runs on BBR, one more had a refusal, and one lacked the record of a call that was still up when the short run ended.

| Build | Fenced | Listed | Last claim | Worst silence | The most calls at an heir, over the mean |
|---|---|---|---|---|---|
| All of the three below | 262, 290, 289, 275 | 310, 353, 347, 597 | 423, 539, 494, 702 | 1,278, 1,520, 963, 1,621 | 1.25, 1.13, 1.16, 1.12 |
| Without one list and one deal | 295, 392, 279, 276 | 346, 402, 359, 327 | 470, 653, 549, 474 | 640, 1,522, 1,440, 1,440 | 1.56, 1.17, 1.32, 1.17 |
| Without [the tail](store-first-write.md#a-leader-beside-the-survivors) | 272, 272, 297, 279 | 324, 461, 495, 480 | 449, 660, 699, 610 | 1,300, 1,760, 1,760, 1,618 | |
| Without [reads that ride](store-first-write.md#reads-at-a-new-leader) | 332, 329, 285, 338 | 371, 384, 332, 411 | 509, 487, 462, 662 | 901, 1,298, 1,400, 1,678 | |

The first row's last run had a late election, which the tail could then cause. Five lost servers are too few for the plan to gain much, and the worst silence is a re-INVITE's.

With addresses that move, 6 servers and 700 calls, 6d446954 and a build with all of this release's speed work ran in turn. All six runs kept every limit, with no false takeover.

| Build | Quiet | Listed | Last claim | Silence: p99, and worst |
|---|---|---|---|---|
| 6d446954 | 409, 421, 317 | 907, 693, 564 | 1,252, 914, 675 | 239, 268, 241; 244, 270, 262 |
| The newer | 383, 470, 400 | 383, 470, 400 | 766, 885, 816 | 223, 262, 242; 242, 1,318, 462 |

The lists no longer cost anything, but the last claim **misses its 710 ms**: it comes 400 ms after quiet, and waits for the connections' marks. The worst silence was longer in two runs, in two calls and in one, with packets lost. Those were not traced.

### The round trips, and what stands in the way

| Step | Round trips of 50 ms | Why it stays |
|---|---|---|
| Pre-vote and vote, in both logs at once | 2, inside the lease | The pre-vote keeps false alarms harmless. |
| The fences in both logs, and the lists | 1 | |
| Quiet | 1 | The tie-breaker is one of a bare majority, and must say that it has applied the fence. |
| The holders' word on undelivered messages | None within a site | With addresses that move, an heir must first fetch the connections' marks. That took 110 to 160 ms with 700 calls, and up to 490 with 7,500. |
| The claim | 1 | Sent before quiet, it would show a second owner while the first may still act. |

So in the small runs the report comes after 190 ms, the fence after 270, quiet after 320 and the last claim after 420 to 520.
At full size the last claim waits for two things. One is the slowest lost server, since a ninth of the calls had an end on one of the two that [kept their long leases](leeway.md). The other is the new leader's processor, whose apply loop stood for up to 1 s on a machine that lost 40% of its cores.
