# After a force, messages that the forced member's ledger has never play again, though the bucket has their files and both former members are back

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** the messages are listed and the bucket has their files, but their audio gets 410 for good, and `status` calls them lost.

**Cause, as read in the code:** internal/sounds/keeper/move.go. getMoved asks S3 only for a file that the ledger has as moved, and mover.move passes over a waiting file that no member has, although its own listing shows that object in the bucket.

**Test.** [The script](../../test/repro/sounds-force-ignores-files-in-bucket) has the steps, and is expected to fail.
