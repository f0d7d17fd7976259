# A carrier's dead connection passed for a cut

**Found by.** A model that tested the fixes for cuts and owners on the real program, and had written none of them, found it with `test/repro/trunks-dead-connection-taken-for-cut`.

**How it showed.** A firewall forgot the connection of a lone server's carrier, which was the only end to answer probes. It was not reset while a call was up, and the trunk stayed down.

**Cause.** Its own silence made the server take itself to be cut off, and [no connection was reset in a cut](../timers-in-our-own-faults.md).

**Fix.** A connection that we can open again is not spared.

**Test.** The case "a host to dial in a cut" in `sip/connection`.
