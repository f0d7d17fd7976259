# One member's shorter retention left records out of listings and backups

**Fixed.**

**Who found it.** A model that read the code and had written none of it. It was only a lead until a test showed it.

**How it showed.** Two members kept records for 400 days and one for 4. Ten records of 30 days ago were listed while either of the two led the store, and none while the third did. Nothing said that the listing was short. The first script missed this, since it asked each node once, and every node passes a query to the leader.

**Cause.** Each member deleted by its own setting, and any one member's answer counts as complete.

**Fix.** Before it deletes, a member asks all for their retention, and follows the longest. It deletes nothing unless a majority answer, which a member of an earlier release cannot, so expiry rests during a roll until most members are new. If a majority have the shorter setting while the rest are down, they still delete.

**Test.** `TestAMemberDeletesNoRecordThatAnotherKeeps`, and the script of this name, which failed without the fix.
