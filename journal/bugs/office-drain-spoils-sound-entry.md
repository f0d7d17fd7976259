# A drain made callers enter their keys again

**Fixed.**

**Who found it.** A model that tested this part and had written none of it.

**How it showed.** Ten of ten callers who were entering an extension during a drain were asked again, though no packet was lost.

**Cause.** Every change of an anchor's holder was marked as a possible loss, since nothing showed that the old holder's last keys had arrived.

**Fix.** The old holder reports the last packet that it heard, and the new one its first. If one follows the other, there is no mark. The call waits up to 750 ms for both, and stores nothing, so every fault still ends in a mark. A first press that may be the rest of the last one is marked too.
The first try left the old holder's report to the sweep. That comes every 500 ms, and a released anchor reports nothing after 200 ms of silence, so three of four runs failed. With a timer of 50 ms, four of four passed.

**Test.** `TestAPlannedMoveLeavesAnEntryWhole`, `TestKeysAreRightOrMarkedThroughAMove` and `TestAnAnchorWhoseAddressHasLeftSaysHowFarItListened`. [The script](../../test/repro/office-drain-spoils-sound-entry) has the steps.

**Cost.** A key may be taken about a second late. A phone that sends nothing at that moment is still asked again, and so is one whose fixed address is drained.
