# A crash can reset a connection that is busy both ways

**Open.** It is what is left of [a wider bug](bug-phones-write-acknowledges-unmarked-bytes.md).

**Found by** the model that fixed that bug, in its own fix. It was not seen on real processes.

**How it shows.** Over 8 KB are on their way to the peer, the peer's bytes arrive just before a segment leaves, and the server dies within the next 5 ms or so. Those bytes are lost, and the heir resets the connection about 10 s later.

**Cause.** On such a connection the gate lets data pass with the kernel's newest ACK.

**What was tried.** Writing the marked offset into each segment needs a rule that the kernel refuses in a user namespace. Dropping the segments, as on other connections, was not tried: TCP takes each drop for congestion, which we expect to throttle a busy trunk or proxy to a few segments for each round trip.

**Test.** `TestABusyConnectionAcknowledgesNothingThatNoMarkHas`, under the build tag `open`.
