# With slow disks, an heir billed calls too long or too short

**Fixed.**

**Found by** the lab, in the scenario of `test/repro/gray-slow-disks-stall-takeover` with seed 1. That script does not look at bills.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A call was billed 1.6 s too long. | The caller's early media counted from the heir's first step, though the heir's 200 left only after a save. | It counts from when that step's messages left. | `TestEarlyMediaCountsOnlyFromWhenAnHeirs200HasLeft` |
| A call was billed 5 s short, within its doubt. | A copy of the BYE came in time, and waited behind other messages through 8 s of saves. The first of those found the wait for a BYE over, and closed the bill. This is inferred from the record's times; a story built on it fails in the same way. | After a slow save, the wait lasts until what came in it has been read. | `TestAByeThatWaitsForASlowSaveStillCounts` |

**What is left.** An ACK that reaches only an owner which dies in the next save is lost, and with such disks a save takes 4 s. Two calls then had a doubt at their start, which covered the truth. The lab's judge allows 250 ms for that save, and so counts them as wrong.
