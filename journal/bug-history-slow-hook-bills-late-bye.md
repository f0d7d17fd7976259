# A hang-up was billed late while a hook ran

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** With a hook that takes 3 s, a phone on hold hung up as its address moved, in a drain or after a crash, and was billed 3.5 s too long. Under load a hook of 4 s gave legs from 7.5 s too short to 4.5 s too long.

**Cause.** While the hook runs, SIP for the address goes to the old holder, which reads none. No call is told of that time as an outage, so an end that is not talking is presumed to have stayed until a copy of its BYE arrives.

It is open.

**Test.** `test/repro/history-slow-hook-bills-late-bye`.
