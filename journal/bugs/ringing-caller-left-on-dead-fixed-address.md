# A callee rang on, and was left alone in a call, after its caller's fixed address had died

**Found by** the lab, in one of four runs of six drains and restarts with fixed addresses.

**How it showed.** A phone on TLS gave its INVITE up when its server stopped. The carrier rang on for 14 s, answered, and was still in the call when the run ended 28 s later.

**Cause.** A ringing call ends when its caller's fixed address dies, but not when that is drained. The leg told the two apart by the address's `Planned`, which says how it came to its last holder: after one restart it is always set.
The leg then took the phone's second flow, and did not ask whether the phone still called.

**Fix.** A move counts as planned only if the address's holder is live. A ringing caller whose connection goes with a drained address is asked with OPTIONS, like one whose connection fails.

**Test.** `TestRingingCallerIsClearedWhenAFixedAddressThatOnceWentHomeDies` and `TestRingingCallerIsAskedOnItsSecondFlowWhenADrainTakesItsConnection`.

**Cost.** None.
