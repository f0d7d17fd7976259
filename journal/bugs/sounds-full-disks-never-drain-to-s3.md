# Recorded calls in progress use up the room for sound, and then none of them can ever be finished, so the cluster takes no message again though S3 is healthy

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** no recording is ever listed, nothing reaches S3, and every mailbox refuses messages for good. The disks hold only chunks, which no command, API or retention can delete.

**Cause, as read in the code:** internal/sounds/disk. Append fills the disk down to `keep_free_mb`, and Put needs room above that for a second copy of the same sound. The chunks are deleted only after that (keeper.collectChunks).

**Test.** [The script](../../test/repro/sounds-full-disks-never-drain-to-s3) has the steps, and is expected to fail.
