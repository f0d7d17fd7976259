# On slow disks a transferor's leg ends before the transferor is told, with no doubt

**Open.**

**Who found it.** A model that fixed other faults of stalled disks, in a run of the history load.

**How it showed:** with syncs of 400 ms, a call's owner was paused just as it made an attended transfer. The transferor's leg was billed 12.9 s, up to the transfer, and its dialog lasted 16.2 s. It heard nobody in between. The call's own bill and the other legs were right. With a stall of 10 s the simulation is 11 s short.

**Cause:** a leg's end follows our BYE until that has left, but a BYE counted as having left once it was queued, and a transferor's waits behind its NOTIFY. Besides, Watch.review keeps a bill open for that reason for only 0.5 s, which is less than one slow save. That is probably a second cause.

**What was tried.** Counting a BYE that waits behind another request as unsent mended two of the four timings that failed in the simulation. But it gave a leg a needless doubt of 1.7 s in seed 130 of `TestRecordedSeeds`, and was undone. Also keeping Watch.Inquire from settling while the BYE has not left changed neither of the other two.

**Test.** `TestTransferorIsBilledUntilItIsToldOnSlowDisks`, with the tag `open`, is expected to fail.
