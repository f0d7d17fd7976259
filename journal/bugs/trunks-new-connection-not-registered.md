# A trunk on TCP got no calls for minutes after its connection was reset

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** Kamailio went on sending calls to the connection that had registered, while `status` showed no trouble.

**Cause.** The trunk was not told that a connection had ended, and its probes quietly made a new one.

**Fix.** It is told, and registers anew.

**Test.** `TestATrunkRegistersAnewWhenItsConnectionIsLost` and `TestTheEndOfADialledConnectionIsReported`. The script is `test/repro/trunks-new-connection-not-registered`.

**Cost.** A carrier that closes idle connections gets a REGISTER as often as every 15 s. A connection that dies in silence is found by the next probe.
