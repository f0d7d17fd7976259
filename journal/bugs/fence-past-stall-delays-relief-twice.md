# A past stall put off the relief of blocked audio twice

**Found by** a model that tested stalls of whole machines, and had written none of the code.

**How it showed.** 3 s after a shared stall of 1.6 s, a switch dropped one server's audio. Its calls were silent for 8.7 s, against 2.8 s with no stall.

**Cause.** The server waited out the slack for common stalls before it called the silence a fault, and again before it acted on that.

**Fix.** It waits once, for half the slack, which is still at least a stall's length. The script's worst silence is 4.3 s.

**Test.** `TestAPastStallPutsOffTheReliefOfBlockedAudioOnlyOnce`.
