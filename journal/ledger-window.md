# The ledger between sites: its window, its links and its packets

## Problem

[The tables](where-the-time-goes.md) showed three things. The ledger took 20 to 30 MB a second between sites with its cores idle. After a site's loss, lists came 700 ms after the fences.
And with 100 servers the leader's machine moved 42,000 packets a second each way.

## Method

`experiments/ledger-link/sites` puts five members and 36 clients in two sites 70 ms apart, with a tie-breaker at 50 ms, segments of 1,228 bytes and 0.1% loss. `experiments/etcd-as-log` is the load: real commands, whose answers it checks.
No run had a wrong one. One tenant has 60% of the calls, but the clients are equally busy. There are no servers, so these are the log's own figures, and they have no figure for false takeovers.
Everything shared five cores of a busy machine, and the disks were in memory. Builds ran in turn, and each figure is one run.

## The window

The leader kept at most 2 MiB unapplied. A commit takes 50 ms, and 100 once every round trip has a lost packet.

| 5,000 calls a second of 12.5 KB are offered | Calls a second | A write: p50, p99, ms | An urgent write from the other site: p50, ms |
|---|---|---|---|
| Before | 1,629; 1,523; 1,625 | 1,257, 2,167; 1,341, 2,224; 1,243, 2,248 | 154; 149; 154 |
| With the window, and the limits around it | 2,918; 5,167; 5,036 | 594, 1,898; 199, 450; 163, 299 | 217; 194; 179 |
| With all of this entry | 5,092; 5,097; 4,955 | 164, 296; 177, 362; 352, 613 | 183; 192; 221 |

That is 65 MB a second, with the five cores 78 to 95% busy, so the ledger's own limit was not found. The leader used one core, a third of it in sending to its followers. One further run took only 621 in its first seconds, with the members on 3.3 cores, and we did not trace it.
The second row was not run in turn with the first. An urgent write costs 30 to 70 ms more at that rate: with 2,600 segments in each round trip, one is nearly always being repeated ahead of it.

| Option | Verdict |
|---|---|
| A larger fixed window | It is a queue of seconds before each fence on a thin link or a slow machine. |
| Aim at the quickest recent commit | After a stall every commit is slow, so the aim would rise with the queue. |
| Count the sync in the aim | A disk that is short of bandwidth syncs slower as the window grows, which would raise the aim again. So slow disks keep 2 MiB. |
| Shrink below 2 MiB when commits are late | A starved machine makes them late whatever the window is, and the ledger would take an eighth. |
| **Aim at 2.5 times TCP's least round trip to a majority** | Chosen. No queue can raise that. |

Raft's limits for each follower, the socket's buffer and a server's full batches in flight were raised with it. A server's seventeenth urgent command used to wait for a whole commit, and a lost site brings eighteen fences.

## A new leader's links

The leader's site is lost under 600 calls a second of 17 KB. At 185 ms each of 18 survivors writes 18 fences, and then 40 KB in place of its claims. The floor is about 290 ms for the fences and 340 for the claims.

| | The last fence, ms | The last claim, ms | The slowest ordinary write afterwards, ms |
|---|---|---|---|
| Before | 954; 986; 913 | 1,056; 1,067; 1,064 | |
| **All three changes** | 327; 308; 312 | 443; 440; 367 | 272; 239; 248 |
| Without the limit on what a link is given | 417; 375; 717 | 471; 484; 1,058 | 152; 130; 140 |
| Without warming | 313; 336; 343 | 605; 595; 646 | 819; 880; 869 |
| Without skipping BBR's probe | 476; 512; 488 | 626; 611; 701 | 424; 264; 558 |

The last column counts the writes that ended after the last claim.

- **Resent saves went first.** They filled the window in the term's first milliseconds, and nothing can pass what TCP has taken. A link now gets ordinary batches only for its next 15 ms.
- **The link was cold.** Followers send each other nothing, so TCP began with ten segments a round trip. A far link that is idle now sends padding once, in rounds of up to 2 MiB, and stops at the first sign of a queue. It costs 4 MiB for each such link and connection.
- **BBR stood still.** We expected those two to be all, but fences still took 490 ms. The socket had four segments in flight for 200 ms: BBR measures the round trip anew when its last measure is 10 s old, and an idle link's always is.
  So it did that at every takeover. Choosing Reno and then BBR again restarts that clock, and keeps the congestion window. This relies on how Linux's BBR begins, and a kernel that differs only loses the gain.

A window that starts small and doubles with each commit would have dealt with the first, but not with a link that grows slower than that, nor with a thin one.

At the leader, entries and urgent reads now also pass ordinary reads. On 60 machines, reads had been 17% of a new leader's time. That change was not timed.

## Harder cases

One run each, on cores that other work shared.

| | Before | After |
|---|---|---|
| The tie-breaker was frozen for the second before the loss, and lacks 10 MB: the last fence and claim, ms | 1,340, 1,448 | 578, 712 |
| The machines use CUBIC, as most do: calls a second, of 600 | 90 | 617 |
| Each line carries 100 Mbit/s, and 900 are offered: calls a second; an urgent write's p50 and p99, ms | 626; 244, 273 | 622; 193, 291 |
| A quiet cluster in one place: a write's p50 in three runs, ms | 0.96; 0.91; 0.78 | 1.00; 0.86; 0.93 |

The first column of the second row is why the ledger's connections now choose BBR themselves. Our machines have it by default, which had hidden that.

## The leader's packets

On 60 machines, with 36 servers and 225 set-ups a second:

| Packets a second | Out | In | Grows with |
|---|---|---|---|
| Servers' requests and their results | 3,000 | 3,000 | Servers and load |
| Beats, and TCP's bare acknowledgements | 3,700 | 2,900 | Servers and the time of a commit: a ledger that lags sends 66 a second on each connection |
| Followers | 6,500 | 5,100 | Bytes; groups are at most 250 a second |
| Leases, as at every member | 3,600 | 3,600 | Servers |
| The root | 900 | 900 | |

A leader now beats only after a silence, and announces a longer one while commits are slow. Past 5,000 requests a second it also tells each client how far apart to keep its writes. Urgent requests have neither.

| Packets a second from and to the clients | Before | After |
|---|---|---|
| 100 clients in one place, 6,000 calls a second | 27,100; 35,400; 33,400 | 17,700; 16,900; 19,300 |
| A write's p50 there, ms | 23; 14; 15 | 22; 25; 15 |
| 36 clients in two sites, 1,200 calls a second, two runs | 10,300; 9,900 | 7,100; 6,900 |

With half that budget of writes, one run had 11,200 packets in place of 40,400, but a write took 24 ms in place of 8. The members' processor time showed no gain in any of these. Their loopback is far cheaper than the tunnel that was full.

**Cost.** Gathering adds up to 20 ms to a crowded cluster's ordinary writes. A client leaves a failed connection up to 120 ms later, unless it hears of a new leader.

## What stands in the way

- **Not the ledger, for set-ups.** With 4,400 offered a second on 60 machines, saves took 180 ms and under 3 MB waited. The busiest trunk's server refused from 2,500, and starved machines made the p99.
- **One stream.** Under loss a fence waits for the repeat of any packet before it. A second stream would not help, since the log has one order.
- **A tie-breaker on a link that is thinner than the log** falls ever further behind, and nothing holds the others back for it. After a site's loss all writes wait until it has caught up.
- **Leases** are 100 packets a second each way for each server, at every member. With 100 servers that is now as much as their requests.
- **`growth` was not run again.**
