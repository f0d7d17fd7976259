# A menu and a mailbox hung up in a cut of the uplink

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/outage-cut-ends-calls-in-menu-and-mailbox`.

**How it showed.** In a cut of 40 s both took their callers for silent, and ended the calls.

**Cause, fix and test.** They are those of [a ring time that ran out in a cut](outage-answer-in-cut-taken-for-no-answer.md).

**What is left.** An announcement still plays to its end in a cut. A queue's longest wait and a parked call's return go by the clock, and were not tried in one.
