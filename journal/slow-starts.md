# Clusters that did not come up on crowded cores

Three of eight local clusters that were started at once on four cores were once not up in time. We looked for a start that hangs, and found none.

| Clusters of three on four cores | Result |
|---|---|
| 8, six times | All 48 were up within 17 s. |
| 16, three times | 16 of 48 were up within 60 s. |
| 16, twice, and from 40 s on each was stopped once it was up | All 32 were up within 80 s. |

The logs of the slow ones show starved processes: members that did not answer themselves within their timeout, elections, and fences. `cluster up` also waits until each server has its own addresses back,
which takes four times as long after each fence. Nothing was changed.
