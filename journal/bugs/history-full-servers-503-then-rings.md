# A call that full servers had refused rang after a crash

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** Every server was at `max_calls`, and a carrier's calls got 503. The carrier's server was killed a second later, and the phone rang for some of them.

**Cause.** The phone's server had passed each INVITE on, and kept it for a replay. The server that refused it was also the holder of the caller's address, so all memory of the refusal died with it.

**Fix.** A server that has only passed an INVITE along does not admit its replay once the server that was to decide is lost. It waits until no server may admit the call, and then refuses it unless the store has it. A fresh copy from the caller is still admitted.

**Test.** `TestCallThatFullServersHaveRefusedRingsNobodyAfterACrash`. The script is `test/repro/history-full-servers-503-then-rings`.

**Cost.** A caller on TCP whose INVITE was passed on twice, and died undecided, gets 503 after 4 s where it was admitted.
