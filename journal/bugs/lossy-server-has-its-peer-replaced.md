# A server with a lossy link had a healthy peer replaced

**Fixed.**

**Found by** the lab, in a run of 200 random faults at c6e706a.

**How it showed.** s5 lost 20% of its packets for 2 s. Just after that, the healthy s7 was fenced and set aside. Its calls were taken over, and none was lost.

**Cause.** The log of the verdict shows that s5 had published one bad link, to s7, and s7 none. Between two suspects, `health.cover` first blames the one that has published nothing, since a bad link may keep it from the store. Only then does it compare how many shaky links each has.
A short loss that passes the threshold on one link, at the lossy end alone, therefore points at the healthy end.

**Fix.** Blame now needs positive evidence. Both ends of a link measure the same round trips, so a lasting loss is seen twice. A loss that one server has published, on one link, replaces nobody.
Where a link carries nothing, one report still suffices, since its calls are silent. But a server whose *other* links lose too goes before one that has published nothing.

**What lost.** Comparing the counts of shaky links first would blame a healthy reporter whose peer really cannot publish, since a bad link counts as a shaky one. So only the shaky links beyond the bad ones count.

**Cost.** Of two servers, one whose link is lossy and which cannot write at all is replaced for its stalled writes, after 3 s, and no longer after 2.6 s.

**Test.** `TestWhoIsReplaced` has the view of the verdict. The run of 200 faults was not repeated.
