# A second caller with a hidden number was taken for a loop

**Fixed.**

**Who found it.** A model that tested the fix for [loops through an announcement](office-announcement-loop-takes-all-lines.md), which had caused it, and had written none of that.

**How it showed.** With `max_calls: 24`, a queue rang two mobiles for one hidden caller, and a second was not answered.

**Cause.** Each leg counted as a round, and two were allowed.

**Fix.** A call counts once, and twice as many are allowed.

**Test.** `TestAGroupOfMobilesCountsAsOneRoundOfALoop`, and [the script](../../test/repro/centre-second-hidden-caller-taken-for-loop).

**Cost.** A loop can take a third of the lines. Hidden callers still count as one, so once a sixth of the lines are theirs and forwarded outside, a further one waits while a forward rings.

The same tester read that the wait could delay a caller whose announcement leads to an emergency number. Such calls are now not counted (`TestAnAnnouncementThatLeadsToAnEmergencyNumberHoldsNobodyBack`).
