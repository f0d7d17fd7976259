# A holding phone that hung up late in an outage was billed short

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** It hung up 0.7 to 1.2 s before an outage of 8 s ended, and was billed 7 s short. Its server had both copies of the BYE.

**Cause.** The second copy dates the first. A bill waited for it if the BYE was under 0.5 s or over 1.5 s old, and closed at once in between.

**Fix.** It waits in between too, unless the BYE's own date is in doubt.

**Test.** `TestSilentEndThatHangsUpLateInAnOutageIsBilledToItsFirstCopy`, and `test/repro/history-silent-bye-at-outages-end-billed-short`.

**Cost.** Such a record may come 0.1 s later.
