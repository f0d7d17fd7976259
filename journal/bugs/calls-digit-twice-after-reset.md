# A digit is sent again on a carrier's new connection

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** A carrier on TCP got a digit, and its answer was lost with the connection. It got the digit again 10 s later.

**Cause.** The transport sends every unacknowledged packet again on a new connection, also a digit that the call has given up.

**Fix.** An INFO that was written to a connection is not sent on the next. The call gives it up, and its sender gets 500.

**Cost.** A digit that finds a carrier's connection dead gets 500, and the next waits 3 s. If the connection loses everything in silence, so do all digits until its reset, 10 s later. Before, they all arrived on the new connection. A model that tested the fix measured this.

**Test.** `TestACarriersForgottenConnectionIsMadeAgain`. The script is `test/repro/calls-digit-twice-after-reset`.
