# Copying records filled a small disk

**Found by** a model that tested the store and had written none of it.

**How it showed.** A member with 230 MiB free copied until it had none, and lost its vote.

**Cause.** Free space was looked at once, before a transaction of up to 262,144 records.

**Fix.** Each transaction takes only as many records as fit above 192 MiB, counting the journal, or 4 MiB at the least.

**Test.** `TestAnArchiveLeavesRoomOnItsDiskAndReusesItsOwn`. The script is `test/repro/store-archive-fills-disk`.

**Cost.** Near the limit, transactions are small and so slower.
