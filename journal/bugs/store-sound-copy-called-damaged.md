# A member calls its sound copy damaged

**Found by** a model that tested the operator's tools and had written none of them. `test/repro/store-sound-copy-called-damaged` shows it.

**How it showed.** A member that was killed within 10 s of joining did not vote again while any voter was down. It said that a value in its database was damaged.

**Cause.** Its saved mark said only that the database was a copy, and had no revision or sum. The tally took the missing sum for an expected one of 0.

**Fix.** A mark without a revision expects nothing. A member that has saved the wrong sum already recovers as before, once every voter has answered.

**Test.** `TestACopyThatCrashedBeforeItsFirstMarkIsSound`. Its first version stopped two members of three, and failed with the fix too, since no majority could vouch for the disk.

**Cost.** None.
