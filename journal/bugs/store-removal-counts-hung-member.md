# A removal counts a member whose disk hangs

**Found by** a model that tested the store and had written none of it.

**How it showed.** One follower's disk was frozen, or the link between the two followers was cut. The cluster worked on. `members remove` of the leader was accepted, and the store then took no write.

**Cause.** A member counted as alive if it had a vote and answered whoever asked.

**Fix.** One of the members that would remain must itself reach a majority of them, none of which has spent over 1 s on a write. That is asked before the removal is accepted, and again before the leader takes the member off the list.
The members try for 6 s, so that one slow write refuses nothing.

**Test.** `TestAMemberWhoseDiskHangsDoesNotCountInARemoval` and `TestMembersThatCannotReachEachOtherDoNotCountInARemoval`. The script is `test/repro/store-removal-counts-hung-member`.

**Cost.** Such a refusal takes 6 s. A member of an earlier build cannot be asked, so beside one only the old count holds.
