# All scripts at level 4

**Problem.** About 90 commits since b9838188 had each been tried only with the scripts near them.

**How.** Each of the 728 scripts of test/repro was started once, two to a pair of cores, with a limit of 420 s. [The list](scripts-at-level-4.txt) has each one's commit and verdict, and every later run.
Those that did not say ok were run again, most of them alone on three or four cores. Only a few were also run on b9838188.

| First run | Scripts |
|---|---|
| ok | 693 |
| an open bug, as expected | 2 |
| BUG | 15 |
| trouble | 18 |

Of the first runs, 186 were on 18063cf3, 59 on 503bbd4a, 61 on 7e3faa04 and 422 on ddd866a6. So the areas that had changed most did not run on the last commit.

**One regression.** [A carrier whose link stalled in a message was moved away from its backlog](bugs/voicemail-stalled-carrier-moved-from-backlog.md), and two scripts showed it. Both say ok with the fix. The feature's own tests had only calls between two ends.

**One script was out of date.** `calls-withheld-number-shown` looked for the number in the operator's record, which has had `hidden_from` since before b9838188. It now leaves that field out, and also reads the tenant's record.

**Not settled.**

| Script | What was seen |
|---|---|
| `sites-link-cut-silences-calls` | On three cores it said BUG twice, with silences of 5.7 and 14 s. On four and six it said ok, with 1.8 and 1.7 s. b9838188 had 1.9 s on four, and was not run on three. A later build had 2.0 s on three cores of its own. On three that it shared with compilers it had 13 s, but there its own line ran 0.95 s late and every lease lapsed before the cut. |
| `history-silent-bye-as-store-returns-billed-short` | On crowded cores 7 of 24 bills were about 7 s short, and with more room none. [Its fix](bugs/history-silent-bye-as-store-returns-billed-short.md) therefore still depends on processor time. |
| `gray-slow-disks-stall-takeover`, `gray-common-stalls-fence-healthy-servers`, `sites-far-backups-dropped` | They lost 16, 9 and 1 calls on crowded cores, and none alone. |
| `calls-digit-twice-after-reset` | It waits 10 s for a response, and the server resets the connection after 10 s. The manual allows 16 s, so the script probably has a race. It was left as it is. |
| `sounds-backlog-lost-past-half-hour` | It takes 32 minutes, and was stopped. |
| `operator-ten-times-the-size` | On a shared pair of cores, `records` said that the store does not answer after the restore. It takes over five minutes, and was not run again. |
| `office-heir-turns-night-switch-again` | Its 15 rounds outlasted the limit, and a second run was stopped after about two minutes. It has no verdict. |

All others that failed at first said ok in a later run, `history-hook-drain-silences-late-offer` and `calls-pickup-dials-emergency` only in their third. Crowded cores are the likely cause, since meters were seconds late and clusters did not start, but none was traced.

**Five of those, later.** These ran at 8dafc62f or shortly before it. Crowded means two or three runs on one pair of cores.

| Script | Runs | What was found |
|---|---|---|
| `sounds-backlog-lost-past-half-hour` | 1, ok | The three recordings were whole, with no gap over 241 ms. |
| `office-heir-turns-night-switch-again` | 1, ok | All 15 rounds were right. |
| `history-silent-bye-as-store-returns-billed-short` | 12 crowded: 3 ok, 4 BUG and 5 trouble | Six runs logged every copy of each BYE. 35 of their 144 bills were 1.5 to 11 s short, and each had a doubt that covered that. In none of the 35 did the copies keep their timer: the second came 0.56 to 1.3 s after the first, or had not come when the bill closed. The phones share the cores, so they probably sent late. Such a gap is also what the network's repeat of a late copy gives, so trusting it could bill 8 s too much, and the product was left as it is. One further bill was 1.3 s long, which was not traced. |
| `sites-far-backups-dropped` | 6 crowded: 3 ok and 3 BUG | No connection was reset, which is what the script is about. 4, 1 and 1 calls were lost. In the two that were read, an end's INFO or re-INVITE began over 25 s before the site was lost, and had no answer in 32 s. The one whose logs were read had a store that kept losing its leaders, and took no write for seconds at a time. That is [the starved cluster's bug](bugs/starved-cluster-loses-calls.md). |
| `gray-slow-disks-stall-takeover` | 2 crowded, both ok | No call was lost, so the 16 were not traced. The lab called both runs void, since its cores were 97% busy and the warm-up fell short. One had nine bills that its judge counts as wrong. The two that were read were about 3 s short, within their doubts. |

**What to do differently.** Scripts with six nodes or more (`history-*`, `sites-*`, `gray-*`) need four cores each. On shared pairs about one in five of them failed, and each had to be run twice.
