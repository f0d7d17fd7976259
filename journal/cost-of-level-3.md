# What the fixes since ca0c8924 cost

## Method

ca0c8924 and a newer commit ran alternately, three times each, on an otherwise idle virtual machine with 32 cores. Each turn ran these:

    go run ./bench/calls -binary ./stayline -systems stayline -cores 6 -p99 500ms -for 8s -rates 1500
    go run ./bench/relay -calls 4000 -srtp false -rounds 1 -length 4s -relays ring
    bench/silence/run ./stayline loss

The first comparison measured the relay for 2 s. The fixes were not measured one by one.

| | ca0c8924 | cb491c11 | ca0c8924 again | 5eaeefac |
|---|---|---|---|---|
| CPU for a call, ms | 3.03, 2.97, 2.84 | 2.97, 2.98, 2.94 | 3.20, 2.96, 3.12 | 3.08, 3.37, 3.11 |
| Set-up at p99, ms | 170, 91, 78 | 81, 118, 76 | 258, 75, 134 | 129, 195, 131 |
| Relayed calls for each core | 1,990, 2,197, 2,000 | 1,843, 1,535, 1,818 | 1,725, 1,930, 1,875 | 1,675, 1,467, 1,781 |
| Worst silence after a server's loss, ms | 106, 94, 82 | 84, 93, 125 | 106, 88, 84 | 92, **1,045**, 108 |

## Findings

Setting up a call costs what it did. **The relay carried fewer calls in all six pairs**, by 9% and 11% at the medians. The cause was not traced. The gate's further lookup for loans is only in the second comparison, so it cannot be all of it.

The second run of 5eaeefac **failed**, with ten stale packets or requests and one wrong bill. Its cores waited 362 s for their host, against 2 to 73 s in the other runs, and the lab itself ran 2.3 s late. That fits [the open bug of starved machines](bugs/starved-cluster-loses-calls.md), but its logs were not kept.

## A third comparison

| | ca0c8924 | d5b8809b |
|---|---|---|
| CPU for a call, ms | 3.14, 2.89, 2.96 | 2.96, 3.00, 3.11 |
| Set-up at p99, ms | 329, 75, 77 | 94, 104, 126 |
| Relayed calls for each core | 1,866, 2,139, 1,724 | 1,711, 1,673, 1,646 |
| The phones' own cost without a relay, µs for a packet | 7.1, 6.8, 7.7 | 7.9, 7.8, 8.2 |
| Worst silence after a server's loss, ms | 147, 103, 92 | **501** (void), 136, 172 |
| Time that the cores waited for their host, s | 106, 16, 22 | 160, 5, 136 |

The relay is again about 10% behind. But packets that pass no relay cost 11% more in the same runs, so the cause may lie outside it. The silence was longer in all three pairs, once on the quieter host; that was not traced.

## A fourth comparison

| | ca0c8924 | 0a7336b6 |
|---|---|---|
| CPU for a call, ms | 3.42, 2.91, 2.96 | 3.07, 3.15, 3.04 |
| Set-up at p99, ms | 649, 86, 102 | 98, 124, 123 |
| Relayed calls for each core | 1,882, 1,644, 1,767 | 1,785, 1,664, 1,781 |
| Worst silence after a server's loss, ms | 102, 98, 94 | 83, 106, 85 |
| Time that the cores waited for their host, s | 35, 70, 12 | 17, 4, 5 |

This time the relay is level and the silence no longer, so the earlier differences may have been the host's. A call costs 4% more processor time at the medians, and its set-up 20 ms more at p99. The probes of silent parties, and a takeover without standbys, were not measured.
