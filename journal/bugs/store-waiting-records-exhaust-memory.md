# Waiting records exhaust a member of the advised size

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** A member had 2 GiB, as the manual advises for a small cluster, and its archive was lost. With about 1 GiB of records waiting it ran out of memory, again after each start, and 911 never rang. Without the cap it took 3.5 GB at the limit, and 4.6 GB while it caught up.

**Cause.** `maxPendingBytes` in `ledger/records.go` is 2 GiB whatever the machine has, and the process takes nearly twice what waits.

**Fix.** Servers refuse ordinary calls once 384 MiB wait, which the smallest advised member can hold. The ledger's own limit stays, since it is replicated, and only emergency calls and those that are up go towards it. A limit that follows the members' memory would have to be agreed among them, and to change when one is replaced.

**Test.** `TestOrdinaryCallsLeaveRoomForAnEmergencyCall`, and `test/repro/store-waiting-records-exhaust-memory`.

**Cost.** While most archives take nothing, ordinary calls are refused after about half a million records, where it was over two million. Records leave the ledger without waiting for a webhook or PostgreSQL, so an outage of those does not count.
