# Another device's expiry hurried a trunk's REGISTERs

**Fixed.**

**How it showed.** A carrier granted 600 s, and also listed an old platform's contact with 24 s left. The trunk registered five more times in 30 s.

**Cause.** The shortest time of all listed contacts counted, since carriers may rewrite ours.

**Fix.** Our own contact counts if it is listed, by the comparison of RFC 3261 §19.1.4. Otherwise those with a `trunk` parameter count, and only then all.

**Test.** `TestOnlyOurOwnContactSetsTheRefresh`. The script is `test/repro/field-other-contact-hurries-register`.
