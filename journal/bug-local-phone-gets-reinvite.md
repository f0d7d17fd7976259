# A phone that is local to its call's new owner sometimes gets a re-INVITE

**Open.**

**Found by** the lab.

**How it shows.** In `blocked-ports`, seed 13891, on 6 cores, one end in 2,752 calls got a re-INVITE from the server that held its address and its anchor. The call went on. `random-faults`, seed 137763, had six at the last release.

**What was tried.** Two causes are fixed: the test of a silent phone after an outage, and of one that only its lost owner had missed. Since then `blocked-ports` has passed that seed once, and so has `busy-programs`, seed 138556, which had this fault too. `random-faults` has not been run again.

**Test.** `stayline lab run scenarios/blocked-ports.yaml --seed 13891`.
