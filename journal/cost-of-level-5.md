# What the fixes since c6a36477 cost

## Method

c6a36477 and a newer commit ran alternately, three times each, on an otherwise idle virtual machine with 32 cores. The fixes were not measured one by one, and each bug's page has what was counted for it.

    go run ./bench/calls -binary ./stayline -systems stayline -cores 6 -p99 500ms -for 8s -rates 1500
    go run ./bench/relay -calls 4000 -srtp false -rounds 1 -length 4s -relays ring
    stayline lab run scenarios/harborline.yaml --seed 771203

| | c6a36477 | 6219edf0 |
|---|---|---|
| CPU for a call, ms | 2.72, 2.62, 2.39 | 2.82, 2.58, 2.43 |
| Set-up at p99, ms | 369, 157, 82 | 172, 145, 74 |
| Relayed calls for each core | 1,401, 1,713, 1,985 | 1,367, 1,884, 1,909 |

All six runs of `harborline` passed.

| `harborline` | c6a36477 | 4d77bd16 |
|---|---|---|
| Worst silence after a fault, ms | 97, 142, 95 | 125, 191, 156 |
| Its 99th percentile, ms | 86, 89, 74 | 97, 121, 138 |
| Worst gap in the drain, ms | 62, 54, 64 | 55, 61, 69 |
| CPU of the whole machine, s | 4,030, 3,928, 4,023 | 3,918, 3,986, 4,007 |

## Findings

A call and a packet cost the same. The machine grew faster from run to run, for both builds.

The silence in `harborline` is longer in all three pairs, by 28 to 61 ms. The likely cause is that a shared stall now lengthens the lease for 30 s, where it was 5. That has not been traced.
