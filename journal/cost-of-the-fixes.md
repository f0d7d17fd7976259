# What the fixes cost in speed

c33e5c9 and a1ea564 ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores that ran nothing else.

| Measure | c33e5c9 | a1ea564 | Command |
|---|---|---|---|
| Worst silence after a machine loss, ms | 88, 80, 80 | 89, 89, 84 | `bench/silence/run ./stayline loss` |
| Set-up p99 at 2,000 calls a second, ms | 138, 44, 36 | 52, none, 54 | `go run ./bench/calls -binary ./stayline -systems stayline -rates 2000 -for 10s` |
| CPU for each of those calls, ms | 4.10, 3.84, 3.84 | 3.89, none, 4.11 | The same |
| Relayed calls for each core | 1,941, 1,918, 2,150 | 1,927, 1,904, 1,995 | `go run ./bench/relay -relays ring -srtp false -rounds 1 -length 2s -calls 4000` |

The second run of a1ea564 had [one wrong record](bug-one-wrong-record-at-rate.md), and its figures for set-up were not kept. All six runs of the silence passed the lab's limits.

The differences are about as large as the spread between runs. An earlier comparison, of c981f9a, put a call's CPU at 4.14, 4.21 and 4.21 ms against 4.22, 3.85 and 3.92, so a cost of about 5% there is likely. The highest rate of calls was not measured.

That earlier comparison also found [a fix that refused good numbers](bug-calls-bar-passed-by-national-format.md). No small scenario dials them.
