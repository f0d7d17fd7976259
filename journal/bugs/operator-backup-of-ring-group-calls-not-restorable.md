# A backup of large records could not be restored

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** 10,000 records of 61 legs each were refused as too large, and none was restored.

**Cause.** `restore` sent 10,000 records at a time, whatever their size.

**Fix.** It sends about 8 MiB at a time.

**Test.** `TestABackupOfMuchMusicAndLargeRecordsIsRestored`. The script is `test/repro/operator-backup-of-ring-group-calls-not-restorable`.

**Cost.** None.
