# A callee whose responses have not been read when its call is cancelled is billed nothing

**Open.** Found by the author of [the work on bills](../bills-as-intervals.md), with a recorded load of 1,764 calls under 14 faults, three of them disks that took 0.4 to 1 s.

**How it shows.** 17 of 4,029 bills were callees' legs of up to 3.4 s, billed 0 s with no doubt. One more, of 5.3 s, answered in a cut of every uplink. The calls themselves were rightly unbilled.

**Cause.** In the two that were read, the caller's CANCEL was taken just after our INVITE had left, and before any response to it. `step.awaitAnswer` waits only for a callee that has responded, so the record was given at once. The callee answered while our CANCEL waited for that save.

**What to try.** Wait for every callee that has been sent its INVITE. That delays a missed call's record by 4.5 s wherever a phone is dead, and has not been run through the simulation.

**A lead from the same run.** Three calls whose blind transfer was under way in a cut of every uplink were 5 to 6 s off by the load's judge, with no doubt. In the one that was read, the call ended with its transferor, as the manual says of a transfer that is not made. The other two were not read.

**Test.** `TestCalleeThatAnswersBeforeItsRingingIsReadIsBilled` in `internal/call`.
