# Recorded calls in progress use up the room for sound, and then none of them can ever be finished, so the cluster takes no message again though S3 is healthy

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-full-disks-never-drain-to-s3), no recording is ever listed, nothing reaches S3, and every mailbox refuses messages for good. The disks hold only chunks, which no command, API or retention can delete.

**Cause.** Chunks filled the disk down to `keep_free_mb`, and are deleted only once a second copy of their sound is stored as a file.

**Fix.** Such a file may borrow from `keep_free_mb`: at most half, and no more than the chunks on the disk will give back. While the disks are full, a member finishes long recordings one at a time.

**Test.** `TestADiskThatChunksHaveFilledTakesTheirFileAndNoOther`.

**Cost.** For those moments less than `keep_free_mb` is free.

**What was rejected.** Stopping chunks sooner would not free a disk that is full already, or that something else fills.
