# `members add` returns for a member that has copied no sound file because its new disk takes none, so replacing the disks in turn loses every message

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** each `members add` exits with 0 and says "is follower", and `members list` names no lack. Then every message's audio gets 410.

**Cause, as read in the code:** internal/sounds/keeper/standing.go, Lacks returns "" for any problem of the disk, so that it keeps nobody from voting. The same answer ends `members add` and makes /readyz 200. Only `status` has a trouble.

**Test.** [The script](../../test/repro/sounds-add-returns-without-files) has the steps, and is expected to fail.
