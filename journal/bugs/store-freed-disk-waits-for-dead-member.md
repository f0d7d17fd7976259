# A member whose disk was full waits for a dead one

**Found by** a model that tested the store and had written none of it.

**How it showed.** One of three members was dead. Another had 40 MiB free for two seconds. It never voted again, and the store stayed down.

**Cause.** It judged its disk as after a crash, when a disk may be old and all members must compare their logs. But the same process had closed that log in good order.

**Fix.** Each member reports whether its process has voted under a leader, and has since stopped the log only for lack of room. One that has, and finds the same disk with a log no shorter, goes on as after a pause.
It does not if any voter's last report lacks that mark. That one may have an old disk, and may have started in a bare majority on the word that this member was stopped.

**Test.** `TestAMemberWhoseDiskWasFullResumesThoughAnotherIsDead` has both cases. The script is `test/repro/store-freed-disk-waits-for-dead-member`.

**Cost.** One more field in a greeting. An earlier build does not send it, so beside one a member waits as before.
