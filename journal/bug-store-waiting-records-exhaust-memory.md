# Waiting records exhaust a member of the advised size

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** A member had 2 GiB, as the manual advises for a small cluster, and its archive was lost. With about 1 GiB of records waiting it ran out of memory, again after each start, and 911 never rang. Without the cap it took 3.5 GB at the limit, and 4.6 GB while it caught up.

**Cause.** `maxPendingBytes` in `ledger/records.go` is 2 GiB whatever the machine has, and the process takes nearly twice what waits.

It is open.

**Test.** `test/repro/store-waiting-records-exhaust-memory`.
