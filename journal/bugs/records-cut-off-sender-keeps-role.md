# A sender whose packets were dropped held the records up

**Found by** a model that tested the receivers of records and had written none of it.

**How it showed.** A firewall dropped the sender's packets to PostgreSQL. Records waited 223 s, and still 30 s after [the first fix](records-hung-sender-keeps-role.md).

**Cause.** Only the delivery's own limit ended a connection that was dead. A shorter limit would fail a receiver that is merely slow.

**Fix.** A connection to either kind of receiver fails once its packets or keep-alives have gone unacknowledged for 3 s. The sender then gives the role up.

**Test.** `TestASinkWhosePacketsAreDroppedSoonSaysSo` and `TestASenderThatCannotConnectLeavesTheSinkToAnother`. The script is `test/repro/records-cut-off-sender-keeps-role`.

**Cost.** An idle connection sends a keep-alive each second.
