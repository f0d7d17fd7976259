# A removed member keeps its order to force

**Found by** a model that tried to break [an earlier fix](store-old-force-order-fires-later.md) and had written none of the code.

**How it showed.** A member was removed while it was down, and later forced. It found the others' leader, and said that it was retired. When the others next restarted it made itself the only member, and every node listed the tenants without a confirmed import.

**Cause.** The order was withdrawn only after a proof that succeeded. The answer that a member is retired comes from a majority too, but counted as a failure.

**Fix.** That answer withdraws the order as well.

**Test.** `TestARemovedMemberThatFindsALeaderKeepsNoOrderToForce`. The script is `test/repro/store-removed-member-keeps-force-order`.

**Cost.** None.
