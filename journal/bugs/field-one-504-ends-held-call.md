# One 504 ended a held call

**Found by** a model that tested inputs known from other phone servers and had written none of the code.

**How it showed.** A carrier's proxy answered one session refresh with 504, and both ends got BYE at once.

**Cause.** A 502 or 504 counted as 32 s without a response, which clears an end that has given no sign for 15 s. A held end is probed only every 30 s.

**Fix.** After a 502 or 504 the re-INVITE is sent again. The end is cleared only after two in a row and 62 s without a sign, which is what an end that ignores a probe has.

**Test.** `TestAProxysPassingFailureEndsNoSilentCall`. The script is `test/repro/field-one-504-ends-held-call`.

**Cost.** An end that has vanished behind such a proxy is cleared up to 47 s later.
