# `members add` returns for a member that has copied no sound file because its new disk takes none, so replacing the disks in turn loses every message

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-add-returns-without-files), each `members add` exits with 0 and says "is follower", and `members list` names no lack. Then every message's audio gets 410.

**Cause.** One answer, `Keeper.Lacks`, decided both whether a member might vote and whether it counted as a copy. It was empty for a disk with any problem, so that such a disk would cost no vote.

**Fix.** [The vote no longer asks it](member-waits-for-sound-to-vote.md). It now says what the member lacks, with the disk's problem. It also counts files that only a member which is down may have, and starts again for a folder that was replaced.

**Test.** `TestAFullOrHungMajorityRefusesNewMessagesAndLosesNone`, which had asserted the wrong answer, and `TestAMemberLacksAFileThatOnlyOneWhichIsDownMayHave`.

**Cost.** A member whose disk for sound is full is not ready once it lacks a file.
