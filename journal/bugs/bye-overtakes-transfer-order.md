# An end got BYE while it could still hear the phone that had transferred it

**Found by** a model that ran unseen seeds of the simulation.

**How it showed.** In harsh seed 20007674 a call ended just after its transfer, while the orders to the carrier's anchor were held up.

**Cause.** An end may be told as soon as the anchor that feeds its own is cut. The owner took that to be the target's, but the holder had not had the transfer's order, and still bridged the transferor.

**Fix.** The other anchor counts only if the holder has confirmed that it is the peer.

**Test.** `TestHangUpWaitsForASlowHolderThatHasMissedATransfer`.

**Cost.** Such a BYE waits for the slow holder.
