# A backup of a new cluster fails with "the ledger is not open yet"

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** Three scripts met it, when they took a backup just after the cluster had started.

**Cause.** Writes wait for the ledger to open, and reads do not. A backup begins with a read.

**Fix.** That read waits too, for up to the 10 s of its request. Other reads still fail at once, so that `status` stays quick.

**Test.** `TestTheRecordsCompletenessWaitsForANewLedgerToOpen`.
