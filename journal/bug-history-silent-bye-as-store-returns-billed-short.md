# A holding phone that hangs up as the store returns can be billed short

**Open.**

**Found by** a model that tested the fixes of calls and had written none of them.

**How it shows.** The store has no majority for 8 s. Holding phones on UDP hang up within a second of its return. In two runs side by side on three cores, 6 and 10 of 24 were billed only to the outage's start.

**Cause.** Not traced. Such a BYE [is dated by its next copy](bug-history-silent-bye-at-outages-end-billed-short.md), which must follow by 0.5 s to within 50 ms, and reach the call within another 0.1 s. A busy phone or server probably misses that.

**What was tried.** Only to repeat it. It was found too late for a fix to be tested.

**Test.** `test/repro/history-silent-bye-as-store-returns-billed-short`.
