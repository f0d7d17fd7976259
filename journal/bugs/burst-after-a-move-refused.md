# A burst of calls just after a move got 503

**Found by** the lab.

**How it showed.** The lab calls 500 phones within half a second after each fault. In `random-faults`, seed 137763, 61 of one burst got 503. In `rolling-restart` with 5 servers and 300 calls on 4 cores, seed 3445, six calls of one burst in twelve did.

**Cause.** A queue that grew for 0.3 s was taken for an overload, and cut to a few calls. The move had no part in it but to make the server slower. The only test of a burst lasted 50 ms.
On the virtual clock, a server that sets up 400 calls a second refused 203 of 500 that came in half a second, all of which it could have set up in 1.3 s.

**Fix.** Growth is an overload only once over 500 calls wait, or one has waited for a second. With that alone, a slight and lasting overload ended and began again every few seconds, with slow refusals each time.
So there is no such allowance within 30 s of an overload.

**Test.** `TestABurstThatOutlastsSeveralTicksRefusesNothing` and `TestASlightOverloadThatLastsMakesNoLastingQueue`. `random-faults`, seed 137763, then had no wrong refusal in its 200 faults.

**Cost.** At the start of a real overload, up to 500 calls wait for about a second before they are refused.
