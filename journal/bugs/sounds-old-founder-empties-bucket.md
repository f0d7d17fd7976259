# A founder that starts for a few seconds from an image of when it was alone deletes every later message's sound from S3, for good

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-old-founder-empties-bucket), a gives way to b and c as the manual says, and the five messages are listed. The bucket is empty, and their audio gets 410.

**Cause.** The leader took every object that its ledger did not name for a deleted one.

**Fix.** The leader notes in the ledger each file that it is about to upload, and deletes only an object whose note has outlasted its file. It leaves any other, and raises `sounds_unknown`. Below level 3 it deletes only what it has itself seen named.

Members' disks had the same mistake. A folder now remembers the ledger's fork and its count of changes. If the ledger does not continue that, sound that it does not name goes to `aside`, and `sounds_aside` says so.

**Test.** `TestOnlyADeletionThatWasAskedForEmptiesTheBucket` and `TestSoundThatALedgerHasForgottenIsSetAside`.

**Cost.** One more note in the ledger for each file in S3, and one small synced write on each member after a round of changes. At level 2, an object whose deletion meets a change of leader stays, and is reported.

**What was rejected.** A note that each deletion writes would take less memory, but calls, the API and expiry would all have to know the level. An object's age says nothing, since an image can be of any age.
