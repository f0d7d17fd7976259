# A server sent from addresses that were not its own as a majority thawed

**Fixed.** The packets were lawful, and the judge was wrong.

The lab saw it once, at e1c648c1. In the 126th of 200 random faults, three of five members were frozen for 2 s. About 50 ms after they thawed, a fourth server announced addresses that the store did not give to it, and sent UDP from them.
The lab counted 603 such packets as `actions_after_lease`. Every other limit held: no end accepted anything stale, and no call was lost or had two owners. Another seed, 2803, passed.

Our guess is that the thawed servers' leases had ended, and that the sender had [their loans](../../docs/internals/leases.md#loans-to-standbys), as P3 allows. The judge knows only the store's holders, so it would miss a loan that no fence followed soon.
The nodes' logs were not kept, so this stayed a guess.

    test/open/scenario random-faults --seed 137763 --random-faults 200 --keep FOLDER

## What has been done since

Members now log what they lend, and the judge allows a standby's packets exactly while a majority's loans run. It also counts those that follow a loan, which it used to miss.

A standby that froze between its check and its send could send after its loan, since the kernel enforced only its own lease. Each loan now has a deadline in the kernel too. That costs one more lookup for each packet, and a transaction about ten times a second for each borrowed address.
The tests are `TestKernelStopsAStandbyWhoseLeaseOutlastsItsLoan` and `TestAStandbyAnswersItsNeighboursOnlyWhileItsLoanRuns`. The first rules joined a map's result to the time, which made `nft list ruleset` abort. The packet now takes its loan's mark instead.

A run with the same seed, 120 calls and 24 such freezes had no packet after a lease or a loan. Five of the freezes were followed by loans, which came 0.5 to 1.3 s before their fences. That fits the guess, but the run also passes when it is judged without its loans, so it does not show the original failure.

## The proof

The 200 faults were repeated with their logs. In the 126th, a fourth server began to stand in for the three frozen ones 50 ms after their thaw, on a majority's loans and 10 ms before their fences. That is the time and the sender that were first seen.

That run still failed, for 76 packets "4 to 16 s after a loan". All left within 30 ms of a planned hand-over, whose old holder may relay for 1 s. A member that came back from a cut or a freeze had logged one more loan to a server that held the address by then, and the judge took that server for a borrower from then on.
It now allows that second, and no more (`TestVerdicts`). A second run of the 200 faults passed.
