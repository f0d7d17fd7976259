# Once S3 had lost one sound file, `backup` wrote no file at all

**Fixed.**

**Who found it.** A model that tested the fixes to the storage of sound and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-one-lost-object-stops-every-backup), `backup` said "No such key", and the download got 502 in place of 410. No release had this bug.

**Cause.** [The fix for a slow S3](sounds-slow-s3-takes-files-it-never-returns.md) changed to a call that reports a missing object at once. The code looked for that only in the error of reading the body, and no test lost an object.

**Fix.** Both errors are judged in one place.

**Test.** `TestAnObjectIsMissingOnlyIfABucketThatWorksLacksIt`, which also has a member down.

**Cost.** None.
