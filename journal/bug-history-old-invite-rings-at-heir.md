# A TCP carrier's old INVITEs rang at the heir

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** The trunk's server lost power in an outage of 30 s. Four INVITEs that the carrier had sent at its start, and given up, rang their phones 51 to 55 s late.

**Cause.** Calls that TCP has held back are dated from the bytes that the same server read in the outage. An adopted connection has none, so they count as new.

It is open.

**Test.** `test/repro/history-old-invite-rings-at-heir`.
