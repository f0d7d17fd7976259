# The wallboard

A wallboard must show today's counts, outlive the node that served it, and never pass old figures off as live.

## Today's counts

A queue's counts only grow, and "today" depends on where the screen hangs. Only the last of these options was built.

| Option | Why it lost or won |
|---|---|
| The page remembers the counts at midnight. | A page that is opened at noon has none. |
| Add up today's call records. | A call has no record until it ends, so answered callers would be missing, and each screen would read a day of records. |
| Calls count into a bucket for each period. | Nothing is written when a caller abandons: that count is what remains of the others. Every call would also write twice as many counts. |
| The store's leader notes the counts at each quarter of an hour. | Calls do no more work, and every time zone's midnight is such a time. A tenant has at most 106 notes, and gets none while its counts stand still. |

The leader looks once a second, so a caller who leaves in the first second of a day can count for the day before.
A reading is dated one quarter after the last round, and not by the clock. Otherwise an outage across midnight would move the evening's last callers into the new day.

## Outliving the node

The page learns the members' addresses, and moves to one that reaches the store when its own node fails, is late or has no majority. That needs CORS.

Allowing every origin would let any site make failed logins through an operator's browser, and so have fail2ban shut that operator out. Allowing only the nodes' origins fails for a dead server that was no member, because the cluster forgets its address.
So every origin is allowed, but only under a path that follows from the cluster's secret and takes a token to learn.

## Polling

The page asks for all queues and agents every second. The stream of events would be smaller, but the page would have to repeat the rules for agents' states and for the counts. A whole answer also shows by its arrival that the figures are fresh.

The operator's lists read one tenant after another, with two reads of the ledger for each tenant's reports, and today's counts make that four. For 200 tenants and a leader 70 ms away, that would add up to 56 s. They now read 64 tenants at once. This was not timed across sites.

## Measured

Three nodes with a lease of 300 ms, scripted SIP phones without audio and headless Chromium ran on one machine, whose load from other work was about 50. There were 200 queues of 15 registered agents, and 2,500 callers waited in one.
Each row has the median and the worst of 20 refreshes in one run, from the requests to the next frame at 1920 by 1080.

| | Reports, 45 kB | Agents, 300 kB | Whole refresh |
|---|---|---|---|
| One tenant and 10 more calls a second, 8 cores, as the operator | 30, 44 ms | 30, 40 ms | 136, 211 ms |
| The same, as the tenant | 31, 75 ms | 31, 73 ms | 141, 201 ms |
| 200 tenants, 2 cores, while the line grew to 2,355 by 100 a second | 126, 290 ms | 86, 253 ms | 284, 529 ms |

| The page's own node was | Marked as out of date after | New figures after |
|---|---|---|
| killed | 0.4 s | 1.4 s |
| frozen | 2.9 s | 6.2 s |

The line still had 2,500 callers after both faults and a further 24 s without a majority.
