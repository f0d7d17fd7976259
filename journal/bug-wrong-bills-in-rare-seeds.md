# About one seed in 5,000 still gives a wrong bill

**Open.**

**Found by** the simulation at 1048c6f2, in seeds that no fix had seen. Two of 28,000 usual ones failed, two of 5,600 harsh ones, three of 2,800 silent ones, and one of 2,800 drains.

| Seed | How it shows | What the end's evidence says |
|---|---|---|
| Harsh 5000626 | A callee's leg is 27 s short, without a doubt. | Its 200 came 7 s after a long outage, and so was not marked as late. |
| 5032574 | A callee's leg is 2.5 s short or more, without a doubt. | Its 200 was marked as late after two drains, but with no outage to go back to. |
| 5032961 | A call is just over 1 s long, without a doubt. | Two later copies of its BYE came 0.49 s apart, and passed for the first two. |
| Silent 5020124 | A call is 1.4 s longer than could be known, within its doubt. | Not read. |
| Silent 5060243, drain 5060067 | Calls are 7 and 1.06 s shorter than could be known, within their doubts. | Not read. |
| Silent 5050092 | A call is 2.1 s short and has a doubt, though a witness survived. | Not read. |
| Harsh 5060441 | A call is 1.2 s long, without a doubt. | Not read. |

**What was tried.** No fix. For the first, `AnswerArrived` could consult the call's own lapses even when the holder has not marked the 200.

A related lead: on crowded cores, `history-stalled-connection-bills-late-bye` twice had bills 1.0 to 1.3 s too long. Probably the BYE came before the re-INVITE that shows the stall. It passed twice with less load.

**Test.** `go test ./internal/sim -run 'TestHarshSeeds$' -first 5000626 -seeds 1`, for as long as no change makes that seed play differently.
