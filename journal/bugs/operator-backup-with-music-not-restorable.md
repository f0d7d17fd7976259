# A backup with much music could not be restored

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** With 35 s of music for each of 400 tenants, `restore` was refused as too large.

**Cause.** All provisioning, with the music in base64, went in one request.

**Fix.** `restore` sends the provisioning without music, and then the music in requests of about 8 MiB. The node, `backup` and `restore` each hold one piece at a time, and the format of the file is the same.

**Test.** `TestABackupOfMuchMusicAndLargeRecordsIsRestored`. The script is `test/repro/operator-backup-with-music-not-restorable`.

**Cost.** While a restore runs, tenants have no music of their own yet. The provisioning without music must still fit in 256 MiB, which is about a million phones.
