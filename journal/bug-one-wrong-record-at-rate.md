# One record in 22,000 did not match its call

**Open.**

**Found by** the benchmark of calls a second, while [the fixes' cost](cost-of-the-fixes.md) was measured.

**How it shows.** At 2,000 calls a second, with no fault and no takeover, the benchmark's check refused one record, in one of six runs of this release. The call was internal, and its caller had talked for 154 ms. Six runs of the last release had none.

**What was tried.** It is not traced. The output was cut short before the record, so it is not known which field differed.

**Test.** `test/open/rate`.
