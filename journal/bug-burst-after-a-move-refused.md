# A burst of calls just after a move can get 503

**Open.**

**Found by** the lab.

**How it shows.** The lab calls 500 phones within half a second after each fault. In `random-faults`, seed 137763, 61 of one burst got 503. In `rolling-restart` with 5 servers and 300 calls on 4 cores, seed 3445, six calls of one burst in twelve did, while the lab ran up to 209 ms late.

**Cause.** It is not traced. The servers logged nothing in those seconds, so they probably took the burst for [overload](../docs/overload.md).

**Test.** `stayline lab run scenarios/random-faults.yaml --seed 137763`.
