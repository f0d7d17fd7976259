# An attended transfer bills another tenant twice for the time that the consultation spent in its menu

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** beta was on the line for about 12 s, and its two records bill about 20 s with no doubt. Both have the 8 s of the menu.

**Cause:** internal/records/tenants.go, Absorb copies each Reached of the consultation with its AnsweredMS, which also stays in the consultation's own record. For adds it to the bill in both. A wait in a queue is counted in the same way.

**Fix.** `Absorb` copies the tenant without its time, which stays in the consultation's record alone.

**Test.** `TestConsultationKeepsItsOwnTimeInAMenu`, and [the script](../../test/repro/office-menu-time-billed-twice).

**Cost.** None.
