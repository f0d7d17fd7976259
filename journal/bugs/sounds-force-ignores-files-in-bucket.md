# After a force, messages that the forced member's ledger has never play again, though the bucket has their files and both former members are back

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-force-ignores-files-in-bucket), the messages are listed and the bucket has their files, but their audio gets 410 for good, and `status` calls them lost.

**Cause.** The mover passed over a waiting file that no member had, though its own listing showed the object.

**Fix.** It checks that object's contents, and then marks the file as moved.

**Test.** `TestAFileIsFoundInTheBucketThoughTheLedgerHasItOnTheMembers`.

**Cost.** None.
