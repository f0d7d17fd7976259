# Nine packets were seen up to 1.7 ms after their leases

**Open.**

**Found by** the lab, in `outage-at-peak` at e518d83, on 16 cores of a machine with other work. It showed in one run of six.

**How it showed.** The store's majority was killed. Two servers sent nine UDP packets 0.3 to 1.7 ms after the time at which the lab reckons that their leases had ended. No call had a second owner, and no end accepted anything stale.

**Cause.** Not traced. Eight of the packets, from both servers, were seen within 0.2 ms of each other. So a core may have stalled with packets that had passed the gate. The cores waited 65 s for their host in that run, but longer in three runs that passed.

**What was tried.** Nothing. The limit is unchanged.

**Test.** `stayline lab run scenarios/outage-at-peak.yaml --seed 950181`.
