# A takeover took over 5 s when the store's leader is lost while syncs take seconds

**Fixed,** once the cluster is at level 2.

**How it shows.** Two of three members take 2 s for a sync, and the server that leads the store is lost. Its calls are silent for over 5 s, and some ends hang up. [The figures](../store-timeouts.md#results) have each step.
With such disks `stayline status` may also say that there is no majority, since it gives a read 1.5 s.

**Cause.** Audio waits for the fence. That needs up to four syncs in a row: the one under way, the vote, the new leader's first entry and the fence itself.

**What was tried.** Elections now finish at the first try. Even if the last two syncs were one, which etcd gives no way to arrange, three of 2 s would remain.

**Fix.** [The first write takes two syncs](../store-first-write.md), and [standbys carry the audio](../standbys.md) without any.

**Test.** `test/repro/gray-slow-disks-stall-takeover --leader`.
