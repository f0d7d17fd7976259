# `members add` returns although the member holds no sound file, if its new disk cannot take them. Replacing each disk in turn so loses every message

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** each `members add` exits 0 within seconds, "sN is follower", while the member has 0 files. After the third no disk has the message, and its download fails. Every run.

**Cause, as read in the code:** Keeper.Lacks (internal/sounds/keeper/standing.go) returns "" for any problem of the disk, so that the member may vote. The same text is what `members add` waits for.

**Test.** [The script](../../test/repro/operator-members-add-returns-without-sound) has the steps, and is expected to fail.
