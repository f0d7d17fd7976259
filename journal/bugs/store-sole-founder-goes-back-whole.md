# A sole founder that goes back with its whole machine confirms what is later set aside

**A limit.** No rule in the program can close it. Two models that had not written the proof below have checked it.

**Found by** a model that compared the manual with the promises of the last release.

**How it shows.** A cluster grows from one member to three. The founder's machine is then put back to an image from when it was alone, with its secret's folder, and is started while the others are down or out of reach.
It serves. When the others return it gives way to them, so nothing of theirs is lost, but what it confirmed meanwhile is only in `store/aside/`. Its call records are merged back, [though at first they were not](../store-histories.md#mistakes). That breaks P10.

**Why no rule can tell.** Take two runs that are the same up to the image.

1. Nobody ever joins. The machine loses power at the moment of the image, and starts again.
2. Two members join, and are then cut off. The machine starts from the image.

In both the founder has the same bytes and receives no packet. Its clock can read the same too, if the power cut is as long. So any program does the same in both. In the first a store majority and a server survive, so P1 says that it must serve.
In the second P10 says that it must not. Merging afterwards cannot repair that, since both sides may have confirmed changes that exclude each other, such as giving one number to two tenants.

**What was tried.** [Notes of the seats](store-old-sole-disk-serves.md) outside `data_dir` close the case in which only that disk goes back. Listening for 0.6 s closes the one in which another member runs and can reach it.
Refusing every cluster of one, or its restart without an operator, would close the rest and break the first run. A cluster that is founded with three members never has such an image.

**Tests.** `TestASoleFoundersBadDiskGivesWayToTheGrownCluster` and `TestRecordsThatASoleFoundersOldImageConfirmedAreMergedBack` check what does hold.
