# An attended transfer bills another tenant twice for the time that the consultation spent in its menu

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** beta was on the line for about 12 s, and its two records bill about 20 s with no doubt. Both have the 8 s of the menu.

**Cause, as read in the code:** internal/records/tenants.go, Absorb copies each Reached of the consultation with its AnsweredMS, which also stays in the consultation's own record. For adds it to the bill in both. A wait in a queue is counted in the same way.

**Test.** [The script](../../test/repro/office-menu-time-billed-twice) has the steps, and is expected to fail.
