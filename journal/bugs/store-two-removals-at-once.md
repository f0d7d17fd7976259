# Two removals at once were both accepted

A model that tested the store and had written none of it found this. `test/repro/store-two-removals-at-once` shows it.

## How it showed

Of four members one was dead. Two others were removed at the same moment, which left no live majority.

## Cause

`Retire` counted the members that would remain, and then wrote with no condition.

## Fix

The write holds only if the list is unchanged and none of the rest has been retired. Otherwise it counts again.

## Tests

`TestOfTwoRemovalsThatLeaveNoMajorityOneIsRefused`.

## Cost

Nothing.
