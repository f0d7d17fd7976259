# In a new cluster whose disks for sound are too small, no call is recorded and no message is taken, and neither `status` nor `doctor` ever says so

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** the call is not recorded, and the mailbox plays its prompt of failure. `status` has no warning, and no member's `doctor` mentions sound. The API's 507 says "`stayline status` says why".

**Cause, as read in the code:** internal/sounds/keeper/health.go, show raises no trouble until the ledger has had a sound file, and this cluster can never store its first.

**Test.** [The script](../../test/repro/sounds-unfit-disks-never-reported) has the steps, and is expected to fail.
