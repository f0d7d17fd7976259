# A starved standby did nothing but extend its loans

**Fixed.**

**Who found it.** A model that traced [the calls which a starved cluster loses](starved-cluster-loses-calls.md).

**How it showed.** Four servers shared two cores with 120 busy loops. Survivors acted on a fence 10 to 14 s after the store had it, in three runs of four. Until then they took no address.

**Cause.** A loan grows up to 50 times a second, and each step was an urgent task of the loop that runs the calls. It waited there for a transaction of nftables, which took 110 to 160 ms on average in such runs.
A small step is skipped while the loan has time left. But once the loop was behind, every step was in the past, and none was skipped. So the backlog grew for as long as the loan lasted, and the view with the fence that would have ended the loan waited in the same queue.

Our first guesses were that the members were slow to report, and that a watch of the store was slow to catch up after a reconnection. A log line for each view showed that it had reached the process in time.

**Fix.** The loop waits only for a loan's first step. A goroutine sets the later ones, and only the newest of each loan. Holding the address, or standing down, waits for a step that is under way, so that none follows.

**Test.** `TestASlowKernelHoldsUpNeitherAStandbysLoopNorItsNewestLoan`. In four runs with the fix, no task waited for the loop for more than 4.1 s.
