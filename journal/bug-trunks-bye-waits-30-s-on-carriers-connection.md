# A BYE waited 30 s on a dead connection that the carrier had opened

**Found by** a model that tested trunks and connections and had written none of them.

**How it showed.** A firewall lost a carrier's inbound connection, and the phone hung up. The carrier got the BYE after 30 s, where the manual gives 10 s for a peer that can be dialled.

**Cause.** A peer counted as one that can be dialled only once a message for it named a host, which those of an inbound leg do not.

**Fix.** Every connection from a trunk's host has the limit of 10 s.

**Test.** `TestADeadConnectionThatACarrierOpenedFailsSoon`. With the fix, `test/repro/trunks-bye-waits-30-s-on-carriers-connection` measured 11 s.

**Cost.** A phone that shares its IP address with a trunk has the shorter limit too.
