# A carrier's connection that returns at once with its address is rarely lost

**Open.**

**Found by** CI, in the test of [an earlier fix](bug-trunks-connection-reset-when-address-bounces.md).

**How it shows.** An address leaves a server and comes straight back, with a connection that the server had dialled. About once in some hundred runs, the next message never reaches the carrier, whose keep-alive then draws a reset.

**Cause.** Not found. In one failing run with logging, the connection was packed, restored and resumed without an error, so the race is elsewhere.

**What was tried.** No fix. The test is unchanged, but is now listed as failing at times, so CI no longer fails if the earlier bug returns. Its script still shows that.

**Test.** `TestADialledConnectionComesStraightBackWithItsAddress`, with `-tags open`.
