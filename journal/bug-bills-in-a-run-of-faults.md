# A bill can be just over 1 s off when faults follow one another closely

**Found by** seeds of the simulation that no fix had seen. About one usual seed in 20,000 shows it.

| Seed | Error | How |
|---|---|---|
| 2209270, 2210362 | 1.15 and 1.18 s too long | The end's BYE went to a server that was frozen or cut off, and the owner was lost before it had saved that the audio had stopped. This is the second kind of "too much" in [the manual](../docs/call-records.md#known-errors), for which the judge has no excuse. |
| 9718318 | 1.02 s too long | The BYE came as its server froze, and three more faults followed within 1.5 s. It is not traced further. |
| Harsh 9703789 | 1.09 s short | Not traced. |

**What was tried.** Nothing was built. Only dropping the presumption that an end stays until its owner is lost would mend the first kind, and every silent end that hangs up in a fault would then be billed up to 30 s short.

**Test.** `go test ./internal/sim -run 'TestSeeds$' -first 2209270 -seeds 1`, for as long as no change makes that seed play differently.
