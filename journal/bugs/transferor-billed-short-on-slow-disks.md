# On slow disks a transferor's leg ended before the transferor was told, with no doubt

**Fixed.**

**Who found it.** A model that fixed other faults of stalled disks, in a run of the history load.

**How it showed:** with syncs of 400 ms, a call's owner was paused just as it made an attended transfer. The transferor's leg was billed 12.9 s, up to the transfer, and its dialog lasted 16.2 s. It heard nobody in between. The call's own bill and the other legs were right. With a stall of 10 s the simulation is 11 s short.

**Cause:** a leg's end follows our BYE until that has left, but a BYE counted as having left once it was queued, and a transferor's waits behind its NOTIFY. Besides, Watch.review keeps a bill open for that reason for only 0.5 s, which is less than one slow save. That is probably a second cause.

**What was tried.** Counting a BYE that waits behind another request as unsent mended two of the four timings that failed in the simulation. But it gave a leg a needless doubt of 1.7 s in seed 130 of `TestRecordedSeeds`, and was undone. Also keeping Watch.Inquire from settling while the BYE has not left changed neither of the other two.

**Fix.** While our BYE waits behind another request, the bill stays open for up to 8 s without a fault, and each step moves its end on. The earlier attempt moved the end only by the time of a slow save, and so missed a stall between two steps. The end's own BYE, or its 200 to ours, then proves the longer time, so no needless doubt arises.

My first version also took an heir's repeat of a BYE for one that had waited. In answered seed 364 the end had accepted the lost owner's, and was billed 3.4 s too long. A repeat now extends the bill only if it gets 200.

**Test.** `TestTransferorIsBilledUntilItIsToldOnSlowDisks` now has 25 timings of a stall or a crash. 16 of them failed before, by 1.4 to 11.8 s.
