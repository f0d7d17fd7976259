# In a drain with fixed addresses, an end with SRTP could hear nothing for 0.5 s

**Found by** a model that tested the fixes of calls with the history load, once in 986 calls.

**How it showed.** An end that had been given four SSRCs moved to a new anchor, and heard nothing for 498 ms. A drain promises under 200 ms.

**Cause.** Such an end's audio waits for a grant of indexes, which its anchor asks for in a report. An anchor may call for four reports between two sweeps, which are 500 ms apart. Each new order counts as one, and in a
fixed drain the new anchor gets several at once. The ask then waited for the sweep. The lab repeats it: with SRTP on every phone, the worst gaps of five fixed drains in a row were 598 to 824 ms. With the fix alone they were 101 to 540 in two runs, on three [crowded cores](drain-on-crowded-cores.md).

**Fix.** News of the SRTP sender is reported at once, whatever came before. The sender paces its asks itself.

**Test.** `TestAskForAGrantWaitsForNoSweepHoweverManyReportsCameBefore`.

**Cost.** None.
