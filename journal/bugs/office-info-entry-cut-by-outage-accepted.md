# After an outage a menu took the first key by INFO for the whole entry

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** Three of 16 callers reached the wrong destination.

**Cause.** The entry got 3 s more, and a phone repeats its INFO every 4 s.

**Fix.** It gets 7 s. If the fault has outlasted the phone's repeats, the entry is asked for again.

**Test.** `TestAnEntryByInfoThatAnOutageCutsIsCompletedOrNotTaken`.

**Cost.** After a fault, a short entry by INFO is taken 4 s later.
