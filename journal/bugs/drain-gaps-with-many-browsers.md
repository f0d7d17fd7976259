# With many browsers at full size, a drain leaves gaps of over 200 ms

**Open.**

**Who found it.** The lab, on a machine that ran nothing else.

**How it shows.** At 848f70c1 the longest gap was 343 ms, and the lab ran 421 ms late at most. Three runs before ca0c8924 had 2,601, 423 and 392 ms, and one a wrong bill, with the lab 1.1 to 4.1 s late.

**Cause.** It was not traced.

Since [drains make before they break](../drains.md), a copy with 450 calls has 42 ms. The full size has not been run again.

**Test.** `test/open/scenario harborline-browsers --seed 279960`
