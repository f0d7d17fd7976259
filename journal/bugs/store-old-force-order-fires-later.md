# An old order to force fires later

**Found by** a model that tested the operator's tools and had written none of them. `test/repro/store-old-force-order-fires-later` shows it.

**How it showed.** An operator forced a member whose disk was empty, which did nothing. The others returned, and it joined them as a learner and crashed. At the next cold start it made itself the only member. The others set their disks aside, with an import that they had confirmed.

**Cause.** The order was cleared only once the member voted.

**Fix.** A stopped member withdraws the order, on disk, as soon as the others have proved a majority, and before it joins or resumes. The ledger's order goes with the root's. A running member that is not carrying an order out clears it once its leader answers, also as a learner.

**Test.** `TestALearnerThatHasALeaderKeepsNoOrderToForce`.

**Not changed.** The leave to give up records, which `members force` also gives, lasts until the member's archive is whole.

**Cost.** An operator whose others return for a moment and are then lost must force again.
