# A member that had rejoined stopped comparing while a voter was silent

**Found by** a model that tried to break [the fix for copied flaws](store-copied-flaw-outvotes-sound-disk.md), which caused it. `test/repro/store-rejoined-member-stops-comparing` shows it.

**How it showed.** A flipped bit in such a member's root stayed unnoticed, where it had been found in 12 s.

**Cause.** A copy waits for every voter's answer, so a silent one made its comparison last 3 s. The pause before the next is 200 times as long, to spare a large store.

**Fix.** The pause counts only the time spent reading the database, and no more of it than its size explains.

**Test.** `TestACopyGoesOnComparingWhileAVoterIsSilent`.

**Cost.** None.
