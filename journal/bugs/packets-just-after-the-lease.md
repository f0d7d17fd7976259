# Nine packets were seen up to 1.7 ms after their leases

**Found by** the lab, in `outage-at-peak` at e518d83, on 16 cores of a machine with other work. It showed in one run of six.

**How it showed.** The store's majority was killed. Two servers sent nine UDP packets 0.3 to 1.7 ms after the time at which the lab reckons that their leases had ended. No call had a second owner, and no end accepted anything stale.

**Cause.** A killed member's grantor went on granting. It is a process of its own with real-time priority, and it watched for the flag that its node's first thread sets on its way out. That thread needs a core to set it.
So the leases were real, and no heir could have acted during them, but they outlasted the majority's death by that wait.

**A wrong guess.** The first was that a core had stalled with packets that had passed the gate. But a packet gets its time stamp in the same call that passes the gate, so a stall delays one packet on each core, and not eight.

**Fix.** The grantor and the warden also read the thread's pending signals, which show a kill as soon as it is sent.

**Test.** `TestAKilledProcessIsGoneBeforeItHasHadACore` missed 20 of 20 kills before. `scenarios/starved-members.yaml` had 75 to 151 late packets in each of four runs before, some over 7 ms late, and none in eight runs after. `outage-at-peak` was not run again with the seed 950181.
