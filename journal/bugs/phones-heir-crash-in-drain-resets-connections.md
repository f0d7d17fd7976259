# One crash just after a drain reset every connection of an address

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** A drain gave an address to the server that was also its backup. That server was killed before it had a backup of its own, and all 20 connections were reset.

**Cause.** From the handover until its first backup, such an heir had the only copy of the marks that anybody would ask for.

**Fix.** A holder keeps its own marks for 20 s after its tenure. An heir whose named backup is lost asks the holder that named it. That holder's marks include all that it has sent, and it confirms none once it has been asked. A new holder waits up to 5 s for its first backup while either of the two is alive.

**Test.** `TestTheGiverKeepsTheMarksAgainstTheCrashOfAnHeirThatWasTheBackup`. The test of a fenced backup, now `TestAFencedBackupIsWaitedForUntilNoHeirCanAskIt`, had left the holder alive and was made to fence it too. The script is `test/repro/phones-heir-crash-in-drain-resets-connections`.

**Cost.** The marks stay in the old holder's memory for 20 s. A drained server that has already stopped, or one of the last release, cannot be asked.

**Rejected.** Choosing another backup before the move cannot be done in time for an address that is given up at once, nor with two servers.
