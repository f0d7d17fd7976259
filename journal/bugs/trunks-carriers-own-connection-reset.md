# A crash reset the connection that a carrier used for its requests in calls

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A carrier on TCP or TLS opened a connection to our Contact for its holds, digits and BYEs. After the trunk's server had lost power, its next request there drew a reset and no response. Under load that lost a BYE and a refresh, and an end that holds in this way hangs up after 32 s.

**Cause.** A connection got a mark only once it had been sent a request or a provisional response (`servesCall`). One that had had only final responses stayed a stranger, so the heir knew nothing of it.

**Fix.** Any message of a call gives its connection a mark. A connection from a trunk's host gets one before its first byte is read, since the carrier may use it for a call's next request whatever it has carried so far.

**Test.** `TestAConnectionThatHasHadOnlyFinalResponsesOutlivesACrash` and `TestACarriersFirstRequestOutlivesACrash`. The script is `test/repro/trunks-carriers-own-connection-reset`.

**Cost.** A carrier's first message on a new connection waits for one mark. At the limit on connections, an idle one from a trunk's host no longer gives way as a stranger's does.
