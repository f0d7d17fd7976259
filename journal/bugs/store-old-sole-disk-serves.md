# A founder's disk from when it was alone served until it was greeted

A model that compared the manual with the promises of the last release found this, as a new exception under P10.

## How it showed

A cluster grew from one member. The founder started first, with a copy of its disk from before, and confirmed changes that were later set aside.

## Cause

Nothing on such a disk shows that others have joined.

## Fix

The notes of the seats, which are [outside `data_dir`](operator-rollback-refuses-config.md), show it. A sole voter's disk does not start unless it knows every noted seat and has removed every other noted voter. `members force` overrules that.

If the notes go back with the disk, as in an image of the whole machine, every byte is that of a cluster which still has one member and must start alone. That case [is open](store-sole-founder-goes-back-whole.md).

## Tests

`TestAFounderThatNotedOthersNeverServesAlone`.

## Cost

One small synced file for each change of members. A node that cannot write beside its secret warns, and is not protected.
