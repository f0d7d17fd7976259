# `members add` returns although the member holds no sound file, if its new disk cannot take them. Replacing each disk in turn so loses every message

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** In [the script](../../test/repro/operator-members-add-returns-without-sound), each `members add` exits 0 within seconds, "sN is follower", while the member has 0 files. After the third no disk has the message, and its download fails. Every run.

**Cause.** One answer, `Keeper.Lacks`, decided both whether a member might vote and whether it counted as a copy. It was empty for a disk with any problem, so that such a disk would cost no vote.

**Fix.** [The vote no longer asks it](member-waits-for-sound-to-vote.md). It now says what the member lacks, with the disk's problem. It also counts files that only a member which is down may have, and starts again for a folder that was replaced.

**Test.** `TestAFullOrHungMajorityRefusesNewMessagesAndLosesNone`, which had asserted the wrong answer, and `TestAMemberLacksAFileThatOnlyOneWhichIsDownMayHave`.

**Cost.** A member whose disk for sound is full is not ready once it lacks a file.
