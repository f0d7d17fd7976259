# On busy cores, a queue's caller was passed for seconds while an agent was kept for it

**Fixed.**

**Who found it.** The lab, in `contact-centre` with `recorded_share: 1` on three busy cores.

**How it showed.** Ten callers were offered after later ones, one by 7 s. Its agent had been free for 11.7 s.

**Cause.** Every server repeats a hint after 150 ms, and the hints for a call waited in its inbox while it was being saved. It then acted on the oldest. If that agent had been taken, it spent a save to learn so, in which more hints gathered.
This was read from the code, since the logs do not show hints.

**Fix.** A hint replaces those that still wait.

**Reruns.** All have the same seed. The machine was shared, and the lab called each run void, since it ran late itself. So they compare only roughly.

| Code | Cores | The lab ran late by | Callers passed | At worst by |
|---|---|---|---|---|
| Before | 3 | 546 ms | 10 | 7.0 s |
| Fixed | 3 | 530 ms | 8 | 0.9 s |
| Fixed | 3 | 334 ms | 2 | 0.6 s |
| Fixed | 4 | 188 ms | 0 | |
| Fixed, with hints only for the first caller of each line | 3 | 160 ms | 1 | 0.5 s |

**What remains.** Callers who are given agents together claim and ring them side by side, so on starved cores a later one's agent can ring first.
The last row tried to prevent that, and did not. It was dropped, since a line would also make only one offer for each write, and would stand still while its first caller's server is taken over.

**Test.** `TestACallerWhoWaitsForASaveGetsOnlyTheNewestHint`.
