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

## What stands in the way

- Opening an anchor takes 9 µs, of which 55% is page faults on new memory. A survivor that inherits 1,600 would have its last address open after 14 ms. Anchors made in advance would save half of that, for memory on every standby.
- Each lost server still has a fence of its own. One write for a site was not built.
- The rest is the lease of 160 ms, the way of the loan, and the spacing of packets: about 230 ms.

## One list and one deal

Calls whose addresses are out of reach are dealt one by one, and a site's servers are listed once, at their reports, by a plan in which all the suspects are lost.
