# A BYE waits 30 s on a dead connection that the carrier had opened

**Found by** a model that tested trunks and connections and had written none of them.

**How it shows.** A firewall loses a carrier's inbound connection, and the phone hangs up. The carrier gets the BYE after 30 s, where the manual gives 10 s for a peer that can be dialled.

**Cause.** A peer counts as one that can be dialled only once a message for it names a host, which those of an inbound leg do not.

**What was tried.** Every connection from a trunk's host or sources was given 10 s. The BYE then came after 10 s, but a carrier that takes no connections [lost it altogether in a short cut](trunks-carriers-connection-reset-in-short-cut.md). So that was undone.
A full fix would open a new connection before it gives the old one up. That was not built: only the call knows whom to dial, and it learns of trouble only from the reset.

**Fix.** The trunk's probes already open such connections. A connection from a host that answers them gets 10 s, and one from any other keeps its 30.

**Test.** `TestADeadConnectionThatACarrierOpenedFailsSoon`. The script is `test/repro/trunks-bye-waits-30-s-on-carriers-connection`.
