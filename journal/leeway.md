# A short grant and a long wait

## Problem

A site is taken over at its longest lease. In [the second table](where-the-time-goes.md#the-second-table) three of 18 servers had 626 ms, so the last was reported after 764 ms, where the limit is 185.

We had believed that such a lease is remembered for minutes. It is not: the long memory stops at 160 ms. A lease of 626 ms means that one renewal waited over 220 ms in the last 5 s, which machines with stolen cores do all day.

A long lease does two things. It keeps the server from being reported in its next stall, and it lets it send meanwhile. Only the second needs a grant, and only a grant cannot be taken back.

## Options

| Option | Verdict |
|---|---|
| A shorter stretch | Not built. The next stall would replace the server. |
| Start on the other servers' calls | [Done too](one-plan-for-a-site.md#one-list-and-one-deal). It does nothing for the calls with an end on the slow one. |
| Never grant over 280 ms, and wait for the rest | Not built. If the members stall again and again, every healthy server would fall silent each time. A round trip of over 250 ms would give no lease at all. |
| **The first stall brings a grant of at most 280 ms, and leeway for the rest. A second within 5 s brings all of it.** | Chosen. |

A grantor drops the leeway when over half of the server's site or rack has lapsed, and at least two. A lone server is reported exactly as late as before.
280 ms is the longest that keeps a site 70 ms away under twice its limit. It needs level 5, since an older grantor would not wait.

## Gain and cost

These are from the lease's virtual clock, with a round trip of 50 ms and a server that stood still for 250 ms a second earlier.

| | A long grant | With leeway |
|---|---|---|
| Its site is lost: all four servers are quiet after | 708 ms | 348 ms |
| It has a second trouble of 100 to 800 ms, 200 seeds: false takeovers | 19 | 19 |
| Lapses in those | 75 | 174 |

The troubles were its own stall, the members' stall, and a cut in either direction. **So it is not free.** In a second trouble of 250 to 580 ms the server now lapses. If it stood still itself, that adds one round trip to a gap that its callers hear anyway.
If only its renewals were held up, its callers hear the part beyond 250 ms, which they did not before.

A server that stalls twice in 5 s still holds its site up for 640 ms.
On separate machines with 13 to 19% of their cores stolen, two of 18 did.

## A bare majority's hiccups

One of those two had 640 ms, and was reported after 1.25 s. A grantor that has heard nobody for 25 ms believed no silence for a whole lease after that, and after a site's loss each of the three that are left is needed.
So one hiccup at any of them began the wait anew. That fits the run, but grantors do not log their breaks, and the server's own tunnel may have held its last renewals instead.

A grantor now needs 160 ms without a break, and the whole lease in all. On the virtual clock, a grantor that stands still for 60 ms in every 280 never reported such a server, and now does. Leases of up to 160 ms are as they were.
