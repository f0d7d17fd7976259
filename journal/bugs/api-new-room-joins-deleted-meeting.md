# A new room joined a deleted room's meeting

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** An outside caller in a deleted room heard the next room at that extension, whose PIN it had never given.

**Cause.** A meeting was named by its tenant and extension alone.

**Fix.** The provisioning [counts the deletions of each name](../names-used-again.md). A meeting's name has that count, and each party keeps the one under which it was let in.

**Test.** `TestANewRoomHasAMeetingOfItsOwn`.

**Cost.** Deletions are counted only from level 3, so the bug remains until `upgrade finish`. Each deleted name keeps a small entry until its tenant is deleted.
