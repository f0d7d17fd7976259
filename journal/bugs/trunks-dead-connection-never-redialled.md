# A trunk took no call for 13 minutes after a firewall forgot its connection

**Found by** a model that tested the server with scripted phones and carriers and had written none of it.

**How it showed.** A firewall dropped one TCP connection in silence. No call went by the trunk for 775 s, though the carrier took new connections.

**Cause.** Writes went into the kernel's buffer and so never timed out, and unacknowledged bytes turn TCP's keep-alives off.

**Fix.** `transport/watch.go` follows each write until it is acknowledged. A connection to a host that we may dial is reset after 10 s without progress. However a connection ends, the messages that its peer has not acknowledged go by a new connection if the old one had worked, and otherwise fail to their calls.

**Test.** `TestACarriersForgottenConnectionIsMadeAgain`. The script is `test/repro/trunks-dead-connection-never-redialled`.

**Cost.** A lock for each write, and two system calls a second after it. A call that is placed on the dead connection waits up to 11 s. A carrier may get a message twice, as a retransmission.

**Rejected.** `TCP_USER_TIMEOUT` of 10 s would count the time in which our own gate is shut, and so reset connections in an outage of the store.
