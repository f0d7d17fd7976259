# Deleted sound stayed in S3 if the upgrade was finished before S3 took the deletion

**Fixed.**

**Who found it.** A model that tested the fixes to the storage of sound and had written none of them.

**How it showed.** In its script, which went with [level 2](../oldest-level.md), two objects stayed, and were reported as unknown. No release had this bug.

**Cause.** At level 3 the leader forgot what it had seen at level 2, and went only by the notes.

**Fix.** It writes a note for all that it remembers.

**Test.** `TestADeletionThatWaitsForS3OutlastsTheUpgrade`.

**Cost.** None.
