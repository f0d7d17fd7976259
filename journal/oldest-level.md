# Serving only from level 3

## The problem

A server could run beside four earlier releases. That took 108 checks of the level in product code, and twelve rolls in the tests, which run real clusters against limits in time and were the first to fail on a busy host.

It also hid something. A unit test's view has level 0 unless the test sets one, so most tests of the relay, the marks and the server ran the behaviour of fcf2955, and not the one that was released.

## Options

| Option | Result |
|---|---|
| Keep everything | 108 checks. Twelve rolls took 199 s on 24 cores and 1,031 s of processor time. |
| Refuse every cluster below level 3 | The simplest, but a user with only the disks of an old release and this package could not open them. |
| Raise the level when a majority of the members say that they run this release, and refuse beside an earlier one | Chosen. Three rolls are left. |

A node asks the members once the ledger is open, and before it becomes a server. So the code of servers never sees a level below 3, and its checks are gone. A member has by then opened its disk and voted, beside the earlier release.
Its checks stay, so that the earlier release can still open that disk after the refusal. `TestAnOlderClusterIsToldTheStepToTakeAndCanTakeIt` shows it.

Waiting for every member, and not a majority, would have blocked the upgrade of a cluster with one dead machine. An earlier release that was silent meanwhile is shut out by the floor, as after `upgrade finish`.

## What the tests showed at the released level

- `TestReleasedAnchorsStop` wanted the last holder to stop after 1 s if the write of a move never commits. From level 3 it goes on for as long as the heir affirms that the address has not moved, which `TestAudioFlowsForAsLongAsTheWriteOfAMoveTakesAndNoLonger` checks. The case now cuts the heir off.
- The browser's test did not let the 40 ms pass for which an heir waits for its witnesses.
- A test of the marks took a roster without a backup for one with, and panicked on crowded cores. My first guess was the level, which was wrong.

Tests and scripts of what happens only below level 3 are deleted. The other scripts of upgrades now start from b9838188.
