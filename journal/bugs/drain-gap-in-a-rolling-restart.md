# In a rolling restart at full size, a few calls have a gap of over 200 ms

**Open.**

**Who found it.** The lab, on a machine that ran nothing else.

**How it shows.** At 06e6c0e0, twelve servers with 8,000 calls were drained in turn. No call was lost. The longest gap was 232 ms, and the lab ran 184 ms late at most.

**Cause.** It was not traced. The four longest gaps began within 21 ms, in calls that one server had owned.

Since [drains make before they break](../drains.md), a copy with 900 calls has 104 ms. The full size has not been run again.

**Test.** `test/open/scenario rolling-restart --seed 730113`
