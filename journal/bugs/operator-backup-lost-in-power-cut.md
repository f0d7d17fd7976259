# A backup had no name after a power cut

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** `backup` returned, the power went a second later, and the disk held only the temporary file.

**Cause.** The file was synced and renamed, but its folder was not synced.

**Fix.** `base/durable` is the one way to save a file or make a folder. It builds on `renameio`, which does not sync the folder, and adds that.

**Test.** `TestABackupIsOnDiskOnceWritten`, on a FUSE disk that notes what has not been synced. The script is `test/repro/operator-backup-lost-in-power-cut`.

**Cost.** One more sync.
