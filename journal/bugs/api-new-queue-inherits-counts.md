# A new queue began with the counts of a deleted one

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** Its reports and its wallboard had the callers of the earlier queue at its extension.

**Cause.** Counts are kept by extension.

**Fix.** Before a queue is added, the outcomes at its extension are noted as its baseline, which reports subtract. Clearing the counts would have made today's figures negative, since those subtract a reading from midnight.

**Test.** `TestANewQueueInheritsNoCounts`.

**Cost.** It needs level 3. The metrics of that extension start again from 0.
