# An emergency call got 503 on an inherited connection that its carrier had closed

**Found by** a model that tested trunks and connections and had written none of them.

**How it showed.** A trunk's server lost power, and the carrier closed its TCP connection. A call to 911 in the takeover got 503, though the carrier took new connections.

**Cause.** A request on a connection that ends goes by a new one only if the old one had worked for 1 s. An adopted connection's age began at its adoption, so the call took the host for dead.

**Fix.** An inherited connection counts as one that had worked, even if it cannot be adopted. The new one does not, so no request is sent for ever.

**Test.** `TestARequestGoesByANewConnectionIfTheInheritedOneHasClosed`. Its first two forms passed without the fix, probably because the test's gate dropped the carrier's reset. A third failed 2 runs of 40: it lost the next message to the carrier, which was the new connection's if the old one had already ended. It now loses everything until the new connection's SYN, and passed 300 of 300. The script is `test/repro/trunks-emergency-refused-on-adopted-closed-connection`.

**Cost.** None in speed, availability or format.
