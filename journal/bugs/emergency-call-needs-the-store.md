# An emergency call was refused by a full ledger

**Found by** a model that held the manual's pages against one another.

**How it showed.** An emergency call waited, or got 503, in four cases.

| Case | Now |
|---|---|
| The call loop's queue is full | It passes no bounded queue: it is authenticated and admitted on the goroutine that read it. |
| 65,536 writes wait for the ledger | Its admission is tried again every 20 ms, for as long as its caller waits. |
| 2 GiB of records wait for the archives | Servers stop ordinary calls at 1.75 GiB ([later 384 MiB](store-waiting-records-exhaust-memory.md)), and the rest is kept for emergency calls. |
| The store cannot write | It goes on after 1.5 s: [the design](../emergency-without-the-store.md). |

**Cause.** The ledger refuses every admission past its limit, and cannot tell an emergency call.

**Fix.** Teaching the ledger would change a replicated command, which old and new members would then apply differently. A query is not replicated, so servers ask for the size of what waits twice a second,
and keep the reserve themselves. A refused INVITE is first looked up, since it may be a copy of one that another server has admitted.

The reserve holds some 370,000 records. Memory is finite, so some limit must remain. A server or leader of the last release keeps no reserve, so it holds only once all are upgraded.

**A wrong proof.** This page once held that the call must wait for the store: an unsaved call has no record if its server is lost, and its INVITE may be a copy of one that another server has admitted.
Both are true only of a server that acts alone and has no lease. Other servers can keep the call, and the lease on an address shows who has had its INVITEs. The script is `test/repro/calls-emergency-needs-the-store`.

**Tests.** `TestOrdinaryCallsLeaveRoomForAnEmergencyCall` and `TestOnlyAnAdmissionThatInsistsWaitsForABusyLedger`. The first replaces an open test that asked the ledger itself to admit the call.
No run on separate processes has filled a ledger.

**Cost.** Ordinary calls are refused an eighth sooner. Each server makes two more reads a second.
