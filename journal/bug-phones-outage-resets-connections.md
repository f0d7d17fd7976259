# An outage of the store reset TCP and TLS connections

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** The store was out for 14 s. Each phone that sent a keep-alive in that time lost its connection, and did not ring afterwards.

**Cause.** A write waited only 10 s for the gate. Three more limits held our own silence against the phone: the 10 s for the rest of a message, the kernel's count of keep-alives, which includes those that the gate drops, and the heir's check for missing bytes, which took a phone's back-off for a gap. These three were read in the code.

**Fix.** A write waits for the gate until the incarnation ends. The kernel no longer gives a connection up; `transport/watch.go` does. No limit on a phone's or a carrier's connection runs out while the gate is shut, nor afterwards for the outage's length (at most 2 minutes) and 10 s, since TCP backs off for that long. A pause of the process counts as an outage. The check for a gap also waits for as long as its mark is old.

**Test.** `TestAConnectionOutlivesALongOutage` covers the write and the rest of a message. The kernel's count and the check for a gap have no test of their own. The script is `test/repro/phones-outage-resets-connections`.

**Cost.** One timer for each connection, and one `getsockopt` about every 30 s while it is idle. Just after an outage, a dead connection or a true gap is found later.
