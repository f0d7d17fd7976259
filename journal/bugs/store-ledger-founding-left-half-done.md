# A cluster whose ledger's first election was interrupted never started

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** Two founders crashed, or the host stalled for 12 s, just after the third had voted for itself. The two called their disks empty, and the third had no majority.

**Cause.** [The same as in the root](store-founding-left-half-done.md), whose fix had not been made for the ledger.

**Fix.** A founder's ledger keeps its seat once another's has begun, and starts by the usual rules.
The tester was looking for a cluster that once waited 30 s "for the root" on a stalling host. This is not shown to be that fault. About 180 foundings on two cores, with a third of the time in stops of up to 3 s, all came up, the slowest in 24 s.

**Test.** `TestAFounderWhoseLedgerEndsBeforeTheFirstElectionResumes`. The script is `test/repro/store-ledger-founding-left-half-done`.
