# A connection that an outage has stalled delays 911 and loses a held call

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** Two of three machines lost power for 57 s, in which a TCP carrier and a TCP phone each sent a keep-alive. Afterwards the answer to a 911 call took 45 s, and the phone's held call was cleared.

**Cause.** The peer's TCP holds everything back until its next try. The heir keeps such a connection even if it could dial anew, and the calls' time limits run on.

It is open.

**Test.** `test/repro/trunks-stalled-connection-delays-emergency`.
