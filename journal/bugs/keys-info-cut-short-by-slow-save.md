# A slow disk cut an entry by INFO short

**Fixed.**

**Who found it.** A model that read the code and had written none of it. It was only a lead until a test showed it.

**How it showed.** After a save of over 3 s, a caller who was entering 2100 was taken to have finished at 210.

**Cause.** The pause counted from the step that took the key. A phone sends its next INFO only after the 200, which waits for the save.

**Fix.** The pause counts from when that 200 left.

**Test.** `TestThePauseAfterAnInfoKeyCountsFromItsAnswer`
