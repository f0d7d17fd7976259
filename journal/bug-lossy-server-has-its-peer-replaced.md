# A server with a lossy link had a healthy peer replaced

**Open.**

**Found by** the lab, in a run of 200 random faults at c6e706a.

**How it showed.** s5 lost 20% of its packets for 2 s. Just after that, the healthy s7 was fenced and set aside. Its calls were taken over, and none was lost.

**Cause.** The log of the verdict shows that s5 had published one bad link, to s7, and s7 none. Between two suspects, `health.cover` first blames the one that has published nothing, since a bad link may keep it from the store. Only then does it compare how many shaky links each has.
A short loss that passes the threshold on one link, at the lossy end alone, therefore points at the healthy end.

**What was tried.** No fix was built. Comparing the shaky links first would probably have blamed s5, but the log lacks those counts. It would also blame a healthy reporter whose peer really cannot publish, since a bad link counts as a shaky one. A threshold on that count needs lab runs, for which there was no time.

**Test.** `stayline lab run scenarios/random-faults.yaml --seed 137763 --random-faults 200`. It has shown once.
