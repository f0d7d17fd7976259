# The silence of a slow hook was in no record

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** After a crash with a hook that takes 3 s, both ends heard nothing for 3.1 s. The call was billed for that, and `silent_ms` was about 100.

**Cause.** The outage that a call notes ends when it is claimed. Nothing tells it when the heir's `hold` has succeeded.

It is open.

**Test.** `test/repro/history-slow-hook-silence-not-recorded`.
