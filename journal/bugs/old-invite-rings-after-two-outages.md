# A TCP carrier's old INVITEs rang after two outages in a row

**Fixed.**

**Who found it.** A model that tested the cluster with a recorded load, and had written none of it.

**How it showed.** Fifteen calls of one run rang late, some by 17 s. Their connection had been adopted after one outage, about a second before the next.

**Cause.** An heir dates a stalled peer's first bytes, and those of the next second, from the outage. If those came in a second outage, no ACK left, so the peer held the rest back again. Nothing noted that, and the rest counted as new.
This was found by reading. It fits the nodes' logs, but the run kept no packets, and was not repeated.

**Fix.** Such bytes count like any others that come in an outage, and what follows them keeps the age of the first outage.

**Test.** `TestCallsThatAPeerHeldBackThroughTwoOutagesKeepTheirAge`.

**Cost.** On such a connection a fresh call gets 503 in the second after the later outage, as it does after a single one.
