# A founder's old or empty disk erased the sound ones

A model that tested the store and had written none of it found this. `test/repro/store-sole-founder-wipes-others` shows it.

## How it showed

A cluster had grown from one member to three. After a power cut the founder came back with an old or empty disk, and the other two deleted their copies. No phone was left.

## Cause

A member followed any leader that committed, and took a seat that this leader had never heard of for one that was removed. A sole voter commits alone, and a sole founder founded again whenever its disk was empty.

## Fix

A history is identified by the IDs of the disks that it has seated and removed (`lineage.go`). Both logs already stored those, so old disks need no migration. A member gives its disk up only to a history that has removed it, or to a majority of another founding that has a seat at its endpoint. A sole voter stops when it hears that its cluster has grown, and takes no Raft message from a member that it never seated. Files are moved to `store/aside/`, not deleted. A starting member speaks only to the leader that it has chosen. `init` and `join` set `found_once` and leave an order that one founding uses up. A node that has read from a history which is then given up starts again (`AwaitParting`).

A stamp in a file beside each log was considered first. It would have been missing on every existing disk, and a counter of forces cannot tell two independent ones apart. Requiring the order for every configuration would have broken the hand-written ones that the manual describes.

One part cannot be fixed. A disk from when the member was alone is exactly the disk of a cluster that still has one member, which must start alone. Until another member greets it, it serves, and what it confirms is later set aside. Such a member also removes a silent learner after a minute, so a copy that was taken while the second member was still joining would win over that member, whose files are then set aside.

## Tests

`TestASoleFoundersBadDiskGivesWayToTheGrownCluster`, `TestAnOrderToFoundHoldsOnce`, `TestANodeLearnsThatItsHistoryWasGivenUp`, and the model `TestAfterAnyLifeOnlyTheTrueHistoryStarts`.

## Cost

A sole member starts 0.6 s later. Each greeting grows by 9 bytes for each disk ever removed, up to about 256 of them, and a member whose joins keep failing tries only every 10 s. Each node reads two small keys twice a second. Files set aside take space until an operator deletes them.

## Later

Notes of the seats have [replaced `found_once`](operator-rollback-refuses-config.md), and [cover most of the part](store-old-sole-disk-serves.md) that could not be fixed.
