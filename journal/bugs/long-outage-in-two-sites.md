# Three broken promises after a long outage in two sites

This bug is open. The audit saw it once, at e1c648c1, on eight saturated cores. Four of five nodes were down for about 40 s, and the run's 42 other faults broke nothing.

| Promise | What happened |
|---|---|
| P6 | By the audit's count a carrier's call through a menu lasted 55.7 s, and it was billed for 60.0 s with no doubt. The carrier got our BYE at 60.0 s. |
| P1 | A carrier in an attended transfer heard nothing for 10.9 s after they were back. |
| P9 | Four connections on TCP or TLS were reset, about 50 s after the outage had begun. |

None of them has been traced. The last two may be [phones that were unheard](phone-unheard-after-outage.md) after the outage.

    test/open/audit --seed 2803 --sites 20ms --services --rate 4 --phones 120 --faults long-outage
