# Two large sites on one machine break limits

This bug is open. `sites-quarter` has passed in one of its last six runs at full size. It keeps about 70% of 32 cores busy, so the host's other tenants decide much. A copy with 4 servers and 800 calls passed on two seeds.

[The drains' entry](../drains.md#why-the-median-call-had-a-gap-of-190-ms) has the causes that were found and mended. These are left:

| Limit | Seen | Cause |
|---|---|---|
| A drain's gap under 200 ms | 128 to 354 ms in six runs | [The machine is full for a moment](../stalls-in-a-drain.md#what-stands-in-the-way), when addresses move beside a burst of new calls. |
| No needless doubt | One bill in some runs | An address that goes home to another site holds a silent end's BYE for over 1.65 s, or an owner is lost while a record waits for evidence. |
| No stale action | Once, a phone on TLS got the last owner's 200 to its BYE 0.9 s after that was lost | Not traced. An heir sends again what a connection's checkpoint holds, and [the claim waits until that is acknowledged](old-request-follows-the-claim.md). A reading of that wait found no hole. The same build had a regression in adopted connections, which has since been mended. |
| No stale audio | Three packets in one run of six | Not traced. The holders now [tell each other their newest packet](far-holders-overtake-each-other.md), but one that has stalled may read that late. |

[The bottlenecks](../new-calls-between-sites.md#at-a-quarter-of-the-targets-size) have their own entry.

    test/open/scenario sites-quarter --seed 152886
