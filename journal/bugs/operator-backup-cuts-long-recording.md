# A backup cut a long recording at its thirtieth minute

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** A recording that ended during a backup was restored with its whole length, and was silent after 30:00.

**Cause.** The notes are read in order of their keys, with no snapshot. A recording's later parts sort before it, and had been passed.

**Fix.** A recording that may lack parts is put off until the end. The backup then reads its parts, and the recording after them. A restore leaves out parts whose recording was deleted meanwhile, which nothing would ever have deleted.

**Test.** `TestARecordingThatEndsDuringABackupHasItsLaterParts` and `TestAPartWithoutItsRecordingIsNotRestored`.

**Cost.** Such a recording, or one with a silent half hour, is read twice. What an earlier backup lacks cannot be brought back.

**On the way.** The first try read whole pages again as soon as it met such a recording. With calls ending all the time it never caught up, and the backup never ended.
