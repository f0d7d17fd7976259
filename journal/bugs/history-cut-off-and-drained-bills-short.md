# A hang-up at a server that was cut off and drained was billed short, with no doubt

**Found by** [the audit of two sites](../audit-of-sites-and-services.md), in two calls as a site lost its uplink.

**How it showed.** Both ends hung up 1.4 s into the cut. The bill ended when the cut began, which is allowed, but `doubt_ms` was 0.

**Cause.** A server with few ends takes about 2 s to find that it is cut off, and is then drained. Its anchors had by then reported that the audio had stopped, as if they had been listening.
A call hears of that cut from the move of its address. These calls were handed over together with the address, so their heir saw no move.

**Fix.** A planned move already records whether the last holder was in doubt of its ends. Each repair of a leg now reads that, and takes a stop in the 5 s before such a move as unwitnessed.
It does not matter in which order the call and its address move.

**Test.** `TestEndsThatLeaveWhileTheirServerIsCutOffAndDrainedAreBilledWithADoubt`. The script is `test/repro/history-cut-off-and-drained-bills-short`.

**What failed.** Having the server announce the cut as its drain began did not reach the calls, which were already leaving. Two changes to what a call does at a move had no effect, which showed that it heard of none.
