# A drain with slow disks silenced calls for over a second

**Fixed.**

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed.** While a sync took 2 s, a drain left a gap of 1.2 s. It is now 49 ms.

**Cause.** An address is released before the write that moves it, and its last holder relayed for only 1 s from the release. It cannot simply wait until it sees the write, since it may never see it.

**Fix.** The last holder asks the heir every 20 ms whether the address has yet to come, and counts its second from the last question that was affirmed. So it still stops within 1 s of the heir's start. A write that has to be repeated keeps to the same heir while that takes work, or the answer would mean nothing. This needs level 3.

**Test.** `TestAudioFlowsForAsLongAsTheWriteOfAMoveTakesAndNoLonger`.

**Cost.** One small packet each way every 20 ms during a move. Signalling on the address still waits for the write.
