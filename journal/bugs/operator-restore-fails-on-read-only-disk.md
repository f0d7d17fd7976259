# Records cannot be restored from a read-only disk

**Found by** a model that tested the store and had written none of it.

**How it showed.** `restore --records-only` of a sound `records.db` on a read-only mount failed with "unable to open database file".

**Cause.** Even a reader makes a journal and its index beside the file.

**Fix.** If that fails, a file with a journal is read with the index in memory, and one without is read as immutable.

**Test.** `TestAnArchiveIsSalvagedFromAReadOnlyDisk`, with and without a journal. The script is `test/repro/operator-restore-fails-on-read-only-disk`.

**Cost.** None.
