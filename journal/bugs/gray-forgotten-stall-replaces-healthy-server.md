# A forgotten stall let the next one replace a healthy server

**Found by** a model that tested stalls of whole machines, and had written none of the code.

**How it showed.** All machines stood still for 70 ms. 7 s later they did so again, and one began 80 ms before the others. That one was replaced.

**Cause.** The first shared stall [was forgotten](../forgetting-a-stall.md) after 2.5 to 5 s. To the grantors, a machine that stops 80 ms early looks exactly like one that has died, so only a longer lease can spare it.

**Fix.** The first shared stall counts for 15 to 30 s, as the slack for common stalls does.

**Cost.** A real loss in those 30 s is silent for up to 130 ms longer. An uneven stall after them finds the cluster as exposed as one that has never stalled.

**Test.** `TestAnUnevenStallSoonAfterASharedOneReplacesNobody`.
