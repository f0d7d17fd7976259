# `members remove` could wait until the next message was left or deleted

**Fixed.**

**Who found it.** The model that fixed the storage of sound, by running its new tests many times on busy cores.

**How it showed.** In two runs, members that held everything did not say so within 40 s.

**Cause.** A removal needs a round of repair that began after the member checked its files. A round read the time first and the check second. If the check ended in between, the round was too early to count, and the next found nothing new to do.

**Fix.** The round reads the time last.

**Test.** `TestARemovalWaitsForWhatACallInProgressHasStored`, which failed only now and then without the fix.

**Cost.** None.
