# A nearly full member kept the healthy ones from starting

A model that tested the store and had written none of it found this. `test/repro/store-nearly-full-blocks-start` shows it.

## How it showed

After all three crashed, a member with 100 MiB free did not start, and the third left its place in the majority to it.

## Cause

The cold start chose members by log and name, and a report did not say that its member could not start. A member also needed 128 MiB to start although it votes down to 64.

## Fix

A report says when its member is unable to start: its disk is full, refuses writes, or its last start failed. Such a member takes no place. The others wait for it only if it has committed more than the best of them holds. The 128 MiB apply only after the disk was found full, and to a new disk.

## Tests

`TestAFullDiskHoldsUpNoStart`. It first expected a member with 110 MiB to vote after a clean stop, but the logs then allocate their spare segments again and it is full.

## Cost

If a full member alone holds a write that it does not know to be committed, and another disk is old as well, that write is lost, as with a damaged disk.
