# An end that had gone was billed until a later outage

**Found by** a model that tested calls against the promises and had written none of the code.

**How it showed.** A muted end went without a BYE. An outage of 2 s came 20 s later and replaced nobody. The bill was 20 s too long, and right without the outage.

**Cause.** A fault presumes an end that was in touch present until then, even if it never shows itself again. The manual lists that error only for a lost owner.

It is open.

**Test.** `test/repro/history-vanished-end-billed-to-outage`.
