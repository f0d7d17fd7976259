# A carrier that takes no connections never got its BYE after a cut of 15 s

**Found by** a model that tested the latest fixes and had written none of them.

**How it showed.** A gateway behind a firewall had opened a connection. The server reset it 10 s into a cut, and could open no other.

**Cause.** [A fix](trunks-bye-waits-30-s-on-carriers-connection.md) took every trunk's host and source for one that can be dialled.

**Fix.** That fix is undone, so such a connection has 30 s again.

**Test.** `TestAConnectionThatACarrierOpenedOutlivesAShortCut`. The script is `test/repro/trunks-carriers-connection-reset-in-short-cut`.

**Cost.** The earlier bug is open again. Its BYE is late, where this one's was lost.
