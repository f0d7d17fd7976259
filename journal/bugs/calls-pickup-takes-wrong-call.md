# `*8` took the wrong call

**Found by** a model that tested calls and had written none of the code.

**How it showed.** It answered a call that had just been transferred, in place of one that had rung for longer. It got 404 when the picker's own call had rung longest.

**Cause.** A call counted as ringing since it first had any phone. The search did not know who was picking.

**Fix.** The call stores when its present ringing began, so that a handover keeps it too. The search passes over calls in which the picker waits.

**Test.** `TestPickupTakesTheCallThatHasRungLongestForSomebodyElse`. The script is `test/repro/calls-pickup-takes-wrong-call`.

**Cost.** A few bytes in each ringing call.
