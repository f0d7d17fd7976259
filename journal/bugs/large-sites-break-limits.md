# Two large sites on one machine break three limits

This bug is open. `sites-quarter` failed in three runs on a calm host, in which the lab itself ran 219 to 752 ms late. None lost a call.

| Limit | Seen | Cause |
|---|---|---|
| A drain's gap under 200 ms | 371, 546 and 667 ms | In the run that was traced, the first audio of calls whose caller answered in its ACK. A drain now waits for that ACK, which cuts the simulated gap from 560 to at most 280 ms. |
| No stale audio | 2, 3 and 13 packets, each 70 to 212 ms old | Not proven. They came during a move, just after the machine had stalled. |
| No needless doubt | One bill in each run | In the traced run, an address that went home held a 200 for 1.2 s. The bill was within its doubt. |

[The drain's first audio has since been mended](../drains.md). A later run still had a gap of 996 ms, while 20 addresses moved at once on a machine that was short of processor time.

[The bottlenecks](../new-calls-between-sites.md#at-a-quarter-of-the-targets-size) have their own entry.

    test/open/scenario sites-quarter --seed 152886

`far-sites --seed 730113` breaks the first limit too. At 06e6c0e0, with the lab 42 ms late at most, two of the 1,605 calls in a site's drain had gaps of 425 and 237 ms, and the next longest was 94. Calls had gaps of up to 323 ms before the drain as well, so these may be first audio again. That was not traced.
