# A slow silent end got a re-INVITE every 2 s

**Fixed.**

**Found by** a model that tested the fresh fixes on real processes.

**How it showed.** A carrier held a call, and took 1.2 s over each request. It got 13 re-INVITEs in 30 s.

**Cause.** A pulse is given up after 1 s, and a re-INVITE follows. Failures were counted only for an end that had never replied, so nothing stopped the pulses.

**Fix.** After two overdue pulses in a row, an end gets only the ordinary probes. Its pulses resume when it accepts one of those in time.

**Cost.** Meanwhile it is billed like any end without pulses.

**Tests.** `TestASlowSilentEndGetsFewReinvitesAndPulsesOnceItIsQuickAgain` and `test/repro/calls-slow-silent-party-reinvited-without-end`.
