# Three broken promises after a long outage in two sites

This bug is open. The audit saw it once, at e1c648c1, on eight saturated cores. Four of five nodes were down for about 40 s, and the run's 42 other faults broke nothing.

| Promise | What happened |
|---|---|
| P6 | By the audit's count a carrier's call through a menu lasted 55.7 s, and it was billed for 60.0 s with no doubt. The carrier got our BYE at 60.0 s. |
| P1 | A carrier in an attended transfer heard nothing for 10.9 s after they were back. |
| P9 | Four connections on TCP or TLS were reset, about 50 s after the outage had begun. |

None of them has been traced. The last two may be [phones that were unheard](phone-unheard-after-outage.md) after the outage.

    test/open/audit --seed 2803 --sites 20ms --services --rate 4 --phones 120 --faults long-outage

Servers that survive an outage now [hasten their phones too](history-tcp-phone-of-surviving-server-unheard.md). One lighter run since, with one long outage, had no reset, no wrong bill and at most 181 ms of silence after it. The same run had broken four connections in each outage before.
It failed later, on an overloaded machine, after a cut between the sites: the cluster was not back at work within 200 s, a call to a browser got 480, and three ends got a needless re-INVITE. Leases kept lapsing meanwhile, and a parted server waits for a calm minute. That was not traced further.

    audit run --length 4m --seed 2803 --sites 20ms --services --rate 2 --phones 100 --faults long-outage,site-loss,site-cut,site-freeze
