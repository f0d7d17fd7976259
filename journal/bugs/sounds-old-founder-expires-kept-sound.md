# A founder's old image deleted sound from S3 by a retention that had been raised since

**Fixed.**

**Who found it.** A model that tested the fixes to the storage of sound and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-old-founder-expires-kept-sound), the recording was listed after the other members returned, and its audio got 410.

**Cause.** The image expired the recording in its own ledger, and so deleted the only copy.

**Fix.** A sole member with S3 cannot know whether it has been joined since. For its first hour it expires only by a limit that has been set since it started.

**Test.** `TestAMemberThatMayRunFromAnOldImageDoesNotExpireByItsLimit`.

**Cost.** After a restart of a sole member with S3, sound expires up to an hour late.

**What is left.** An image that runs alone for over an hour still expires by its own limit.
