# A CI that runs its stages side by side

## Problem

CI took 26 minutes on 32 cores. Its five stages ran in turn, and so did the four packages that start whole clusters. Most of those tests wait: the command's tests without the lab use 182 s of processor time in 155 s.

## What was tried

`scripts/side-by-side` gives each job cores of its own and starts the longest first. A job is one package in one mode, so the race detector's slow packages overlap with everything else.

| Layout | Time | Result |
|---|---|---|
| The audit on 4 cores beside the lab's runs and the upgrade's; then all the rest, with 4 cores for each package under the race detector | 10 min 18 s | The audit failed. A record had 16 ms of silence that no listener could confirm, probably a lapse of its 30 ms lease. Two packages met the detector's limit of 6 minutes with all their cores busy. |
| The audit alone, as it was before; then the lab and the upgrade; then the rest, with 8 cores for the three slowest under the detector | 11 min 51 s | Chosen. The archive now finishes under the detector. The members' tests still meet its limit. |

One pool for everything was not tried. The runs with limits in time share the kernel's locks on namespaces and nftables with the other tests, whatever their cores.

Two other changes gave time back. A mutant that the simulation catches is first run on 100 seeds, and on all 2,000 only if those miss it. And the tests of the transport, which mostly wait, now run in parallel: 31 s in place of 117.

## What limits it

In the first layout the jobs held 17,100 core-seconds and used about 8,100. The race detector's runs of the members and the archive used 2,750 of those, a third.
The 126 jobs of under 30 s held only 2,000, so giving them fewer cores would save half a minute at most.

## Two tests that failed once

| Test | Cause | Mend |
|---|---|---|
| The simulation's stories in clouds | They ran in parallel, and each added itself to one map. | They run in turn. |
| `TestAudioThatWaitedForARPIsDropped` | It spoke just after deleting the neighbour. If the ring had not heard of that yet, the packet left at once, and the test later took it for one that had waited. That happened 31 times in 96 crowded runs. | Such a round does not count, and ten must still wait. It passed those 96 runs, and fails without the gate's rule. |

## Rolls from two releases

A second release doubled the tests of upgrades. One roll was then void in one of two runs of CI, since its lab ran 106 ms late and may run 100. Each roll is pinned to four cores, but the eight other tests of its package started their clusters on all of them.
Those now run in the later stage. We took them for the cause, and [were wrong](a-host-that-stalls.md).
