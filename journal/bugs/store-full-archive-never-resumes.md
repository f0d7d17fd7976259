# A full archive stayed stopped after retention had emptied it

**Found by** a model that tested the store and had written none of it.

**How it showed.** With one row left and 12 MiB unused in the file, no record was archived, sent or listed again.

**Cause.** Only the file system was asked for room, and the file never shrinks.

**Fix.** Records that fit in the file's free pages are taken while the disk has 128 MiB free.

**Test.** `TestAnArchiveLeavesRoomOnItsDiskAndReusesItsOwn`. The script is `test/repro/store-full-archive-never-resumes`.

**Cost.** None.
