# A call that full servers had refused rang after a crash

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** With every server at its `max_calls`, a carrier got 503. The trunk's server was killed a second later, and the phone rang for that call. Under load one was answered, and the callee was left in a call with nobody.

**Cause.** A full server passes an INVITE on and keeps it for a replay. If the holder of the caller's address is the one that refuses it, nobody else knows of the refusal, and the replay after its fence is admitted.

It is open.

**Test.** `test/repro/history-full-servers-503-then-rings`.
