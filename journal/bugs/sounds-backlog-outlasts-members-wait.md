# After a hang of the disks, recordings were finished empty while their server still held their sound

**Fixed.**

**Who found it.** A model that tested stored data on real processes, and had written none of the code.

**How it showed.** With nodes 40 ms apart and 50 recorded calls, the disks for sound hung for 85 s. Three calls that ended late in the hang were listed 12 s after it, with all their sound lost.

**Cause.** Members take a server for dead once a recording has not grown for 10 s while the store works. The server sent the backlog of all calls oldest first, so a late call's turn came after that. [The earlier fix](slow-disks-shorten-sound.md) had missed this.

**Fix.** Each recording has at most two places in the line, so all grow while the backlog is sent. An end mark waits only for its own recording. Members count a new chunk as growth even if it is silence that leaves the file as it was.

**What remains.** This was read in the code, and not shown. One round of the line must take under 10 s, which at 40 ms is about 2,000 recordings.

**Test.** `TestEveryRecordingGrowsSoonAfterTheStoreIsBack`, `TestARecordingIsNotFinishedWhileItsSilenceStillArrives` and `test/repro/sounds-backlog-outlasts-members-wait`. In its one run after the fix, two recordings were whole and the third listed 138 ms as lost, which was not traced.

**Cost.** The backlog of a single recording is sent two chunks at a time, in place of 16.
