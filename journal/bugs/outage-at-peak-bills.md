# A few bills are off after an outage at the peak

**Fixed**, by [dating bills by their messages](../bills-by-arrival.md) and the later fixes of bills. Which of them mended these calls was not traced. At full size the seed 305898 passed at 848f70c1, 630056 at 06e6c0e0, and the fresh seeds 417733, 862051 and 194406 at 93818f49.

The lab found it. Two builds ran `outage-at-peak` alternately on an idle machine, under the same lab. No run was void, and none lost a call.

| Seed | Wrong bills at cdf1cbd | At fcf2955 | Worst silence at cdf1cbd, ms | At fcf2955 |
|---|---|---|---|---|
| 950181 | 0 | 1 | 14,500 | 14,281 |
| 305898 | 1 | 6 | 14,551 | 14,249 |
| 630056 | 2 | 11 | 14,501 | 14,247 |

The two bills that were printed were off by 3.0 and 2.4 s, with no doubt.

    test/open/scenario outage-at-peak --seed 630056

## An attempt on four shared cores

I ran smaller copies of the scenario after [bills were dated by their messages](../bills-by-arrival.md). All three runs were void, so they neither show the bug nor clear it.

| Seed | Calls at once | The lab ran late by | Result |
|---|---|---|---|
| 630056 | 300 | 0.6 s | No limit was broken, in 4,679 records. |
| 630056 | 600 | 4.7 s | One needless doubt, one dialog error at a hold in the outage, and 312 refusals |
| 305898 | 600 | 4.0 s | Two healthy servers were fenced, one call was lost, and 12 bills were wrong. |
