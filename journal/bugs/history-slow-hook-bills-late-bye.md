# An end that hung up while a hook ran was billed until a later copy of its BYE

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** With a hook of 3 s, a holding phone that hung up just after a drain or a crash was billed 3.5 s too long.

**Cause.** While the hook runs, SIP still goes to the old holder, which reads none. No call heard of that time as an outage.

**Fix.** The new holder keeps an account of each address until it is drawn or a datagram arrives at it (`server/health/draws.go`). If that took 0.3 s or more, it tells every server's calls, and marks the next 4.5 s of messages as late.

**Test.** `TestSilentEndThatHangsUpWhileAHookRunsIsNotBilledUntilALaterCopy`. The script is `test/repro/history-slow-hook-bills-late-bye`.

**Cost.** After a slow hook each silent end on the address is probed, and each anchor reports once more. A hook that exits before the network has acted still hides the rest of that time.
