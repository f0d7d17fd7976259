# A snapshot of very large waiting records exhausts a member of the advised size

**Found by** a model that tested the store and had written none of it.

**How it showed.** Three members had 2 GiB of data memory each, and their archives were lost. Calls with Call-IDs of 31 KB filled the ledger to [its limit](store-waiting-records-exhaust-memory.md) of 384 MiB. One member then lost its store and rejoined. Another ran out of memory as it made a snapshot, in 2 runs of 2, and worked again after a restart.
The cap counts mapped memory. Without it the resident peak was 1.7 GiB. Records of ordinary size were not tried, since they fill the ledger too slowly.

**Cause.** `ledger/snapshot.go` cuts the waiting records into frames of 4,096, whatever their size. Such a frame was 250 MB, and its buffer grew by a quarter at a time.

**Fix.** A frame also ends once it has 8 MiB. A reader takes frames of any length, so the format is the same.

**Test.** `TestASnapshotOfLargeRecordsNeedsNoLargeBuffer`, which failed before the fix, and `test/repro/store-snapshot-of-large-records-exhausts-memory`.

**Cost.** None.
