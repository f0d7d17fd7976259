# A holding phone that hangs up as the store returns can be billed short

**Fixed** by waiting for a third copy. See [the design](../bills-from-evidence.md).

**Found by** a model that tested the fixes of calls and had written none of them.

**How it shows.** The store has no majority for 8 s. Holding phones on UDP hang up within a second of its return. In two runs side by side on three cores, 6 and 10 of 24 were billed only to the outage's start.

**Cause.** Such a BYE [is dated by its next copy](history-silent-bye-at-outages-end-billed-short.md). A build that logged each copy, on two crowded cores, showed three ways in which that fails:

1. **The BYE comes within 0.1 s of the server's resuming.** `Outages.Calm` takes it for one that lay in a frozen server's socket, although the server ran throughout, so no copy is drawn. This needs no load: the simulation bills 0.78 s for 8.7 s if the phone ignores OPTIONS and hangs up 50 or 100 ms after the majority returns.
2. **The call reads the BYE 0.5 s or more after it came**, since all calls save at once after an outage. `awaitsCopy` then waits only 0.1 s, and the bill closes before the copy is read.
3. **The copy misses `copySlack`.** Gaps of 0.55 to 0.59 s were seen, and one of 0.81 s.

Of one run's six short bills, three were of the first kind, two of the second and one of the third.

**What was tried.** None of it is in the product.

- For 1, `Calm` was zero only if the loop had missed a turn in the last second. For 2, the bill waited 1 s. With both, one run had no short bill of those kinds, but 4 of 24 of the third.
- The change for 2 passed a test on the virtual clock that fails without it. It accepts no new evidence and looks safe, but was not run through the simulation.
- The change for 1 might bill too much, and so might a wider `copySlack`, which was not built. A later copy that has waited for ARP can be followed by a short gap, and so pass for the first. Two runs that aimed at this gave no long bill, but neither was seen to deliver such a copy.

**Test.** `test/repro/history-silent-bye-as-store-returns-billed-short`.
