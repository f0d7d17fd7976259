# With fixed addresses, a callee went on ringing after its caller's connection had gone

**Found by** a model that tested the real system, as a lead.

**How it showed.** It rang for 40 s, or answered to nobody.

**Cause.** A drain lets a call ring on, even when the caller's address goes with it. That took the caller's only connection, and nothing reports a failure from an address that is gone.

**Fix.** Such a call ends at once, as after a crash. The drain has waited 20 s for it by then.

**Test.** `TestCalleeIsNotRungForACallerWhoseConnectionLeftWithAFixedAddress`. The tester's run itself was not repeated.

**Cost.** None.
