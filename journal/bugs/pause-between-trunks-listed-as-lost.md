# In a call between two trunks, a recording can list a pause as lost

**Open.** It is what remains of [a fixed bug](centre-carriers-pause-listed-as-lost.md). No speech is missing.

**Who found it.** The model that fixed that bug, by reading. It has not been shown on a real cluster.

**Cause.** Such a call is recorded at a carrier's anchor, which is moved when that carrier sends nothing for about 2 s. The new anchor does not know the last sequence number before the pause. The same holds for any anchor that moves during a pause.

**A way out.** The old anchor could store its last sequence number and the new one its first, for the members to compare. That needs a new field in a chunk, and was not tried.

**Test.** `TestAPauseInWhichTheRecordingAnchorMovesIsNoLoss` is expected to fail.
