# A cluster whose first election was interrupted never started

**Found by** a model that read why the members' tests fail under the race detector on crowded cores.

**How it showed.** Five founders were so starved that only two had the first leader's entry when all gave up waiting for it. The other three then called their disks empty, and the two said that a majority had lost their disks. Only a force could end that. A loss of power just after the first election leaves the same disks. No data is at stake, since nothing has been confirmed.

**Cause.** A founder's log that ended before the first election always counted as empty, so that founding can begin again. But founding is barred once any member's log has begun.

**Fix.** From then on such a log counts as a disk with a seat, and starts by the usual rules.

**Test.** `TestAFounderWhoseLogEndsBeforeTheFirstElectionResumes`.

**Cost.** None.
