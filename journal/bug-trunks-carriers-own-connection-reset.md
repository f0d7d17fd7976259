# A crash reset the connection that a carrier used for its requests in calls

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A carrier on TCP or TLS opened a connection to our Contact for its holds, digits and BYEs. After the trunk's server had lost power, its next request there drew a reset and no response. Under load that lost a BYE and a refresh, and an end that holds in this way hangs up after 32 s.

**Cause.** A connection gets a mark only once it has been sent a request or a provisional response (`servesCall`). One that has had only final responses stays a stranger, so the heir knows nothing of it.

It is open.

**Test.** `test/repro/trunks-carriers-own-connection-reset`.
