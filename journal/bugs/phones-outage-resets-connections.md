# An outage of the store reset TCP and TLS connections

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** The store was out for 14 s. Each phone that sent a keep-alive in that time lost its connection, and did not ring afterwards.

**Cause.** A write waited only 10 s for the gate. Two more limits held our own silence against the phone: the 10 s for the rest of a message, and the heir's check for missing bytes, which took a phone's back-off for a gap. These two were first read in the code, and each now has a test.

**Fix.** A write waits for the gate until the incarnation ends. The kernel no longer gives a connection up; `transport/watch.go` does. No limit on a phone's or a carrier's connection runs out while the gate is shut, nor afterwards for the outage's length (at most 2 minutes) and 10 s, since TCP backs off for that long. A pause of the process counts as an outage. The check for a gap also waits for as long as its mark is old.

**Test.** `TestAConnectionOutlivesALongOutage` covers the write and the rest of a message. `TestAPhoneThatBacksOffAfterAnOutageIsNotTakenForAGap` covers the check for a gap, which is what the audit saw as A65, A70 and A80. The script is `test/repro/phones-outage-resets-connections`.

**A wrong guess.** We first wrote that the kernel also counts the keep-alives that the gate drops. It does not: on Linux 7.3, a socket that allowed two outlived 6 s of them without `TCP_USER_TIMEOUT`, since the kernel takes such a drop for local congestion.
It does count those that are lost on the way, and would end a connection that the watch probes each second after about 10 s. `TCP_USER_TIMEOUT` stays for that reason, and `TestTheKernelDoesNotGiveAConnectionUp` fails without it.

**Cost.** One timer for each connection, and one `getsockopt` about every 30 s while it is idle. Just after an outage, a dead connection or a true gap is found later.
