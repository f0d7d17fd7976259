# A drain counted as a takeover

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A server was drained, and its heir killed 0.2 s later. The records said 2 `takeovers`.

**Cause.** An heir counted every epoch since the last save, and the planned claim had not been saved.

**Fix.** The save of a handover marks the call as offered, and the next epoch is not counted.

**Test.** `TestDrainIsNoTakeoverThoughItsHeirDiesBeforeItsFirstSave`. The script is `test/repro/history-drain-counted-as-takeover`.

**Cost.** If the giver dies before any claim, and its first heir before a save, the record counts one of the two.
