# A founder that starts for a few seconds from an image of when it was alone deletes every later message's sound from S3, for good

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** a gives way to b and c as the manual says, and the five messages are listed. The bucket is empty, and their audio gets 410.

**Cause, as read in the code:** internal/sounds/keeper/move.go, reconcile and compare. A new leader at once deletes each object that its ledger does not name. The members gave up their copies when the files were moved, so nothing is set aside.

**Test.** [The script](../../test/repro/sounds-old-founder-empties-bucket) has the steps, and is expected to fail.
