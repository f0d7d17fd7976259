# A founder's old image deleted sound from S3 by a retention that had been raised since

**Fixed.**

**Who found it.** A model that tested the fixes to the storage of sound and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-old-founder-expires-kept-sound), the recording was listed after the other members returned, and its audio got 410.

**Cause.** The image expired the recording in its own ledger, and so deleted the only copy.

**Fix.** A sole member with S3 cannot know whether it has been joined since. For its first hour it expires only by a limit that has been set since it started.

**Test.** `TestAMemberThatMayRunFromAnOldImageDoesNotExpireByItsLimit`.

**Cost.** After a restart of a sole member with S3, sound expires up to an hour late.

**After the hour.** An image that ran alone for longer still expired by its own limit, and so did four members that a force had left behind. Their disks cannot tell them, but the bucket can. A leader now stores the version of its list of members there, and reads it before it deletes. One whose list is older deletes nothing, and raises `sounds_unknown`.
That costs one request for each round that deletes. The hour stays, for members that joined while S3 was down. The test is `TestAMemberThatOthersHaveLeftBehindDeletesNothingFromTheBucket`.
