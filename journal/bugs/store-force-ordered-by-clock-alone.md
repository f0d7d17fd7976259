# Only the clock put a force after one that its disk had missed

**Found by** a model that read the code behind a lead. It was shown in a test of the rule, and not on separate processes.

**How it showed.** A member is forced from an old disk, which knows nothing of an earlier force. If its clock is behind the time of that force, it begins the lower era. When the others return, its history can then give way to theirs.

**Fix.** The era also follows the highest that any member has reported to it, and the one in its folder `seats`, which is not on the old disk.

The clock still decides if the whole machine has gone back and no other member answers. Nothing else can. Take two forces, of which neither knows, and two runs: in one the first is earlier and both clocks are right, and in the other it is later and the clocks show the same two times. Every disk and message is the same in both.

**Test.** `TestAForceFollowsAnEarlierOneThatOnlyANoteOrAnotherMemberKnows`.

**Cost.** One more small file for each log in `seats`, after a force. Earlier builds ignore it.
