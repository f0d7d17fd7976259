# Each move gave a caller that knew no dialog six more tries

**Found by** a model that ran unseen seeds of the simulation, in harsh seed 31011270.

**How it showed.** A caller's ACK and BYE were both lost with servers. Its callee was cleared more than 5 s after the last fault.

**Cause.** A caller that has not acknowledged its 200 is cleared at its sixth 481. The move of its address began that count anew.

**Fix.** A move keeps the count for such a caller. A takeover still begins it anew, since it is not stored.

**Test.** `TestCallerThatKnowsNoDialogIsClearedAsSoonThoughItsAddressKeepsMoving`.

**Cost.** None.
