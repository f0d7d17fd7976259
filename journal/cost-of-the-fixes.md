# What the fixes cost in speed

c33e5c9 and a1ea564 ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores that ran nothing else.

| Measure | c33e5c9 | a1ea564 | Command |
|---|---|---|---|
| Worst silence after a machine loss, ms | 88, 80, 80 | 89, 89, 84 | `bench/silence/run ./stayline loss` |
| Set-up p99 at 2,000 calls a second, ms | 138, 44, 36 | 52, none, 54 | `go run ./bench/calls -binary ./stayline -systems stayline -rates 2000 -for 10s` |
| CPU for each of those calls, ms | 4.10, 3.84, 3.84 | 3.89, none, 4.11 | The same |
| Relayed calls for each core | 1,941, 1,918, 2,150 | 1,927, 1,904, 1,995 | `go run ./bench/relay -relays ring -srtp false -rounds 1 -length 2s -calls 4000` |

The second run of a1ea564 had [one wrong record](bugs/one-wrong-record-at-rate.md), and its figures for set-up were not kept. All six runs of the silence passed the lab's limits.

The differences are about as large as the spread between runs. An earlier comparison, of c981f9a, put a call's CPU at 4.14, 4.21 and 4.21 ms against 4.22, 3.85 and 3.92, so a cost of about 5% there is likely. The highest rate of calls was not measured.

That earlier comparison also found [a fix that refused good numbers](bugs/calls-bar-passed-by-national-format.md). No small scenario dials them.

## After the later fixes

c33e5c9 and 66e7602 ran in the same way, with rates of 1,500 to 3,500 calls a second. The host was crowded for the first three of the six runs, so each row is to be read with the first.

| Measure | c33e5c9 | 66e7602 |
|---|---|---|
| Time that the cores waited for the host, s | 527, 308, 41 | 447, 4, 6 |
| Worst silence after a machine loss, ms | 220, 245, 105 | **2,598**, 100, 79 |
| Highest rate that was sustained, of those offered | 1,500, 3,500, 3,500 | 1,500, 3,500, 3,500 |
| Set-up p99 at 3,500 calls a second, ms | none, 131, 119 | none, 128, 149 |
| CPU for each of those calls, ms | none, 2.72, 2.76 | none, 2.87, 2.88 |
| Relayed calls for each core | 1,677, 2,216, 2,110 | 2,173, 1,886, 1,985 |

The first run of 66e7602 failed the lab's limits, with one false takeover and two stale packets or requests, while the lab itself ran 3.2 s late. Its logs were not kept.
A call costs about 5% more CPU. All 284,596 records of 66e7602 were right.

## With connections

c33e5c9 and 2ee7bed ran in the same way. The silence is that of `bench/adoption/run` on `all-transports`, with a warm-up of 22 s and a run of 12 s, so 45% of the phones are on TCP or TLS. All six runs passed the lab's limits.

| Measure | c33e5c9 | 2ee7bed |
|---|---|---|
| Time that the cores waited for the host, s | 37, 19, 79 | 16, 7, 11 |
| Worst silence after a machine loss, ms | 290, 179, 133 | 129, 147, 97 |
| Until all 3,369 connections were adopted, ms | 293, 229, 387 | 380, 291, 259 |
| The same for phones in a call | 204, 140, 153 | 174, 117, 94 |
| Marks confirmed within 1 ms | 77, 77, 59% | 53, 59, 50% |
| Set-up p99 at 2,000 calls a second, ms | 45, 39, 47 | 48, 70, 48 |
| The same at 3,500 | 168 with 88 refused, 102, 149 | 217, 270, 146 |
| CPU for each of those calls, ms | 2.85, 2.77, 2.75 | 2.89, 2.92, 2.87 |
| Relayed calls for each core | 2,015, 1,927, 1,860 | 2,072, 2,105, 2,179 |

The old build's runs waited more for their host, so the better silence and the better relay are not shown to be gains. Marks are slower, probably because each now goes to three backups. A call costs about 4% more CPU, and its set-up is slower at the highest rate.

## With nearly all fixes

c33e5c9 and 21e421b ran in the same way, with each rate for 6 s. All six runs of the silence passed the lab's limits, and all 210,000 records were right.

| Measure | c33e5c9 | 21e421b |
|---|---|---|
| Time that the cores waited for the host, s | 9, 28, 68 | 6, 11, 14 |
| Worst silence after a machine loss, ms | 119, 219, 83 | 82, 120, 95 |
| Set-up p99 at 2,000 calls a second, ms | 45, 41, 50 | 72, 61, 67 |
| The same at 3,500 | 140, 110, 147 | **840**, 288, **710** |
| CPU for each of those calls, ms | 2.81, 2.72, 2.88 | 3.00, 2.92, 2.94 |
| Relayed calls for each core | 2,056, 1,975, 2,020 | 1,785, 2,020, 2,739 |

A call costs about 5% more CPU, and that shows at the limit. Twelve cores sustained 3,500 calls a second in every run of the old build, and in one of three of the new. We did not find out which fix costs most.
The silence and the relay are within the spread between runs.
