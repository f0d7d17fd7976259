# Another cluster's disk kept the sound members from starting

A model that tested the store and had written none of it found this. `test/repro/store-foreign-disk-blocks-start` shows it.

## How it showed

After all three crashed, one came back with a disk of a cluster that had had more elections, and all waited for that cluster's members.

## Cause

The cold start took the seats from the highest term, of whichever cluster.

## Fix

A disk whose own seat is at another endpoint is reported as unusable, and a history that shares no ID with a member's own counts as an empty disk.

## Tests

`TestADiskThatIsNotItsOwnHoldsUpNoStart`.

## Cost

Nothing.
