# A member with a full disk keeps its order to force

**Found by** a model that tried to break [an earlier fix](store-old-force-order-fires-later.md) and had written none of the code.

**How it showed.** A member with a full disk was forced, to no effect. It ran on beside the others, which had come back and confirmed an import. At a later start it had room, and overthrew them. The import was lost.

**Cause.** A member that could not start did not look for a leader, and so never withdrew the order.

**Fix.** While it has an order, it looks all the same.

**Test.** `TestAMemberWithAFullDiskThatFindsALeaderKeepsNoOrderToForce`. The script is `test/repro/store-full-member-keeps-force-order`.

**Cost.** None. A member that is switched off for all the time that the others are back cannot learn of them, and obeys its order.
