# What the fixes since c6a36477 cost

## Method

c6a36477 and a newer commit ran alternately, three times each, on an otherwise idle virtual machine with 32 cores. The fixes were not measured one by one, and each bug's page has what was counted for it.

    go run ./bench/calls -binary ./stayline -systems stayline -cores 6 -p99 500ms -for 8s -rates 1500
    go run ./bench/relay -calls 4000 -srtp false -rounds 1 -length 4s -relays ring
    stayline lab run scenarios/harborline.yaml --seed 771203
    stayline lab run scenarios/sites-quarter.yaml --seed 604137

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

All six runs of `sites-quarter` failed for the drain's gap. The release's first is void, since its host withheld 705 s. The seed does not fix which server and which site are struck.

| `sites-quarter` | c6a36477 | aae9e00c |
|---|---|---|
| Worst silence after a server's loss, ms | 1,774, 251, 247 | 247, 286, 320 |
| After a site's loss, ms | 854, 1,143, 341 | 1,379, 336, 1,072 |
| In a site's drain, ms | 3,154, 297, 379 | 409, 689, 393 |
| Stale packets or actions | 254, 6, 0 | 152, 0, 0 |
| Lost calls, and wrong bills | 0 and 3, none, none | None |
| CPU of the whole machine, s | 5,537, 5,737, 5,814 | 5,828, 5,875, 5,854 |

## Findings

A call and a packet cost the same. The machine grew faster from run to run, for both builds.

The silence in `harborline` is longer in all three pairs, by 28 to 61 ms. The likely cause is that a shared stall now lengthens the lease for 30 s, where it was 5. That has not been traced.

In `sites-quarter` the drain's gap is longer than in the release's two valid runs. Of the 152 stale actions three were read, and were audio of up to 0.3 s old, 37 s after the site's loss. In one run new calls were refused or slow for 10 s after that loss, where the others had 2 to 3. None of these has been traced.
