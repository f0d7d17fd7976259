# A member with an empty disk did not vote until it had copied every sound file, and a site's loss meanwhile cost saved calls

**Fixed.**

**Who found it.** A model that ran whole clusters in the lab and had written none of this.

**How it showed.** Two sites had five members and about 1,000 recordings. One member came back with an empty disk, and the other site was lost 30 s later. Two runs lost 52 and 61 saved calls, with three members alive.

**Cause.** The leader promoted a learner only once its archive and its sound were whole, so that a vote would tell an operator that the next disk might go.

**Fix.** A learner votes once it has caught up on the log. `members add`, `members remove`, `/readyz` and the trimming of records each ask what a member holds, and never count votes. A member tells a leader of the last release that it lacks nothing, since that asks only in order to promote it.

**Test.** `TestAMemberThatStillCopiesItsArchiveKeepsTheStoreUp` and `TestAnEmptiedMemberVotesAtOnceAndSaysWhatItLacks`. The second replaces a test that asserted the old rule.

**Cost.** A vote no longer says that a member holds the records. The runbook already has the operator wait for `members add`.
