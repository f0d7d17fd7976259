# A server sent from addresses that were not its own as a majority thawed

This bug is open, and was seen once, at e1c648c1. In the 126th of 200 random faults, three of five members were frozen for 2 s. About 50 ms after they thawed, a fourth server announced addresses that the store did not give to it, and sent UDP from them.
The lab counted 603 such packets as `actions_after_lease`. Every other limit held: no end accepted anything stale, and no call was lost or had two owners. Another seed, 2803, passed.

Our guess is that the thawed servers' leases had ended, and that the sender had [their loans](../../docs/internals/leases.md#loans-to-standbys), as P3 allows. The judge knows only the store's holders, so it would miss a loan that no fence followed soon.
The nodes' logs were not kept, so this is not proven.

    test/open/scenario random-faults --seed 137763 --random-faults 200 --keep FOLDER
