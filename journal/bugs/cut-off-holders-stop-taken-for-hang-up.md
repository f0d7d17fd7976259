# A stop that a cut-off server had reported was taken for a hang-up

**Found by** the author of the change, with a recorded load of 2,000 calls under 14 faults.

**How it showed.** Every uplink was cut for 10 s, and one server was replaced 1.5 s into that. Four of 5,208 bills ended at the cut, 4 to 12 s short, with no doubt.

**Cause.** Read from the logs, and repeated in a test. The server reported the stop before it knew that it was cut off, and was lost before it could take that back. A report was distrusted only if a fault began within 1 s of the stop, and this loss was dated 1.2 s after it.

**Fix.** That distance is now 2 s, which is how long a server may take to find that it is cut off.

**What failed.** Distrusting every report from within 2 s of its stop, after any lapse. A transfer's handover 3 s later then gave a needless doubt.
The 2 s did too, in office seed 192, for an end that stopped just at our BYE and then gave the heir 481. Such an end keeps the 1 s.

**What is left.** That late date also made one bill 1.2 s too long, within its doubt. A server that runs out of ends to ask seems to vouch for its calls again: see `Reach.lastInTouch`. That is not traced.

**Test.** `TestStopThatALostHolderReportedAtOnceIsNoWitness` in `internal/call/liveness`.
