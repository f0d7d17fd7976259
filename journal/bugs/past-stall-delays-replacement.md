# A stall that was over put a server's replacement off by 8 s

**Fixed.** It was documented, and no run had shown it.

**How it showed.** For up to 30 s after many servers had been starved for a second, a server whose audio thread hung was replaced only after 8.6 s. The promise is 5 s.

**Cause.** The slack was eight times the longest common stall that was remembered, whether or not that still went on.

**Fix.** Past starvation gives at most 3 s. A stall that goes on is waited for twice its length, since no heir could work then either. [The price](../starved-clusters.md#the-slack-after-a-common-stall) is in the journal.

**Test.** `TestStarvationIsWaitedOutButPutsNoLaterReplacementOffBeyondFiveSeconds`.
