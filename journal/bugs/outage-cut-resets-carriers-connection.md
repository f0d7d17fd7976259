# A cut of every uplink resets a carrier's connection

**Open. Found by** a model that was asked to break the late fixes, and had written none of the code.

**How it shows.** A cut of every server's uplink for 25 s resets a carrier's TCP connection, and the request that waited in it is never answered. The script saw this: the connection is reset as one "that holds a lost owner's message", though no server was lost, and the INFO gets no response in its 32 s. A carrier ends the call at that 408 (RFC 3261 §12.2.1.2). c6a36477 keeps the carrier's own connection, and answers.

**Cause.** probably the call changes its owner in the cut, while its probes wait in the connection, and the barrier resets what holds them.

**What was tried.** No fix has been tried yet. c6a36477 kept that connection. The barrier that resets it stays, since without it an old owner's reply could follow the claim.

**Test.** `test/repro/outage-cut-resets-carriers-connection`, which is expected to fail.
