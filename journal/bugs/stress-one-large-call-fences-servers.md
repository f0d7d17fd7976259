# One large call fenced its server, and then each heir

**Found by** a model that tested the system with hostile ends, and had written none of the code.

**How it showed.** 24 devices each answered one call from 17 forks, with routes of 30,000 bytes. Five to nine servers were fenced in turn.

**Cause.** Nothing bounded a call's value. The ledger's session numbered a batch before the log refused it as too large. The next batch showed a gap, for which the ledger fences its writer.

**Fix.** A call whose value passes 2 MiB is treated like one that has panicked: it goes back to its last save, and is ended with its record. That covers whatever else an end can make a call keep.
The session refuses any request that is too large before it has a number.

**Tests.** `TestACallThatIsTooLargeToStoreIsEndedInsteadOfSaved` and `TestACommandThatIsTooLargeIsRefusedWithoutABatch`.
