# A phone on TCP that hung up just after a slow hook was billed until its BYE got through

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** With a hook of 1.9 s, a talking phone hung up just after its audio came back, and was billed 1.3 s too long. It did not show in every run. The last release does the same.

**Cause.** The phone's 200 to the takeover's re-INVITE is lost while the hook runs, and its BYE waits behind that for TCP's next copy. A trace showed two faults.

1. [The account of the slow hook](history-slow-hook-bills-late-bye.md) was not used, because the phone's audio had come since. But audio says nothing of a connection that is still backing off.
2. The stop of the phone's audio should have ended the bill all the same. Two reports date the same last packet a few microseconds apart, and if the second was the earlier, the end seemed to have been seen after its stop.
   That is why it showed only in some runs. It could lengthen any bill that rests on a stop.

**Fix.** A BYE on a connection counts as held back by an outage until a request that was made after that has crossed. Times within 100 ms of a stop count as the stop.

**Test.** Three cases of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere`, of which two fail without the fix. The script is `test/repro/history-slow-hook-bills-late-bye-over-tcp`.

**Cost.** A phone that hangs up on a connection within 4.5 s of such an outage, and has answered nothing since, is billed to its last packet.
