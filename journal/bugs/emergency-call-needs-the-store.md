# An emergency call was refused by a full ledger

**Found by** a model that held the manual's pages against one another.

**How it showed.** An emergency call waited, or got 503, in four cases.

| Case | Now |
|---|---|
| The call loop's queue is full | It passes no bounded queue: it is authenticated and admitted on the goroutine that read it. |
| 65,536 writes wait for the ledger | Its admission is tried again every 20 ms, for as long as its caller waits. |
| 2 GiB of records wait for the archives | Servers stop ordinary calls at 1.75 GiB ([later 384 MiB](store-waiting-records-exhaust-memory.md)), and the rest is kept for emergency calls. |
| The store cannot write | It waits for up to 32 s. The specification rules out anything else, as shown below. |

**Cause.** The ledger refuses every admission past its limit, and cannot tell an emergency call.

**Fix.** Teaching the ledger would change a replicated command, which old and new members would then apply differently. A query is not replicated, so servers ask for the size of what waits twice a second,
and keep the reserve themselves. A refused INVITE is first looked up, since it may be a copy of one that another server has admitted.

The reserve holds some 370,000 records. Memory is finite, so some limit must remain. A server or leader of the last release keeps no reserve, so it holds only once all are upgraded.

**Why the call must wait for the store.** The specification says that "each call … has an owner recorded in a small replicated store that needs a majority to write", that "each call produces exactly one call record",
and that "no call may end up owned by two servers". Suppose that a server sends on a call which the store has not admitted.

- If that server then loses its disk or never returns, no trace of the call is left, and it has no record.
- The server cannot tell a new INVITE from a copy of one that another server admitted just before the store stopped, since only the store knows. In the second case the call has two owners.

Both hold whether the cause is a lost majority, full disks or the ledger alone. Without a majority of the root, the specification also says outright that the server "stops acting within its lease".

**Tests.** `TestOrdinaryCallsLeaveRoomForAnEmergencyCall` and `TestOnlyAnAdmissionThatInsistsWaitsForABusyLedger`. The first replaces an open test that asked the ledger itself to admit the call.
No run on separate processes has filled a ledger.

**Cost.** Ordinary calls are refused an eighth sooner. Each server makes two more reads a second.
