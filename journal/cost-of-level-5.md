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

The silence in `harborline` is longer in all three pairs, by 28 to 61 ms. We suspected that a shared stall now lengthens the lease for 30 s, where it was 5. [A later run](#a-traced-run) had another cause.

In `sites-quarter` the drain's gap is longer than in the release's two valid runs. Of the 152 stale actions three were read, and were audio of up to 0.3 s old, 37 s after the site's loss. In one run new calls were refused or slow for 10 s after that loss, where the others had 2 to 3. None of these has been traced.

## A traced run

`harborline` on 6d446954 had a worst silence of 211 ms and a p99 of 189, on a host that withheld 89 s. **The lease was not the cause.** The lost server's was 30 ms, all four standbys stood in after 25 to 40 ms, and the median silence was 37.

Nearly every gap of over 130 ms was at one heir. Those calls lost two or three packets, like all the others, and got the rest late. Its loop saw the fence 45 ms after most servers, and its relay sent nothing for about 60 ms, and was behind until 190.
Single servers stood still for 70 to 110 ms at five other times in that run, with no fault. We did not find what stopped this one. The logs of the three runs above are gone, so their cause is not known either.

The short memory was not restored. For its first 80 ms, a machine that stops before the others looks like one that has died. So a cluster can report a death after 30 ms, or [spare that machine](bugs/gray-forgotten-stall-replaces-healthy-server.md), and not both.
[Leeway](leeway.md) would show a lease of 30 ms, and leave the silence as it is. Lending the audio without a report would cost callers the same gap as a false takeover.
