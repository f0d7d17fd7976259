# Nothing bounded the number of recordings in a cluster

**Fixed.**

**Who found it.** A model that read the code and the journal.

**How it showed.** The notes of a million took 537 MiB.

**Cause.** Quotas count bytes, and only for one tenant.

**Fix.** From level 3, the leader refuses new recordings at 2,000,000 sound files, and raises `sounds_too_many`. Messages and restores go on. The test lowers the limit, and no cluster was filled to the real one.

**Test.** `TestNoCallIsRecordedPastTheLimitOnFiles`.

**Cost.** Calls past the limit are not recorded.
