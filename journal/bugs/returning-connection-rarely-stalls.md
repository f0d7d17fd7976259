# A carrier's connection that returns at once with its address is rarely lost

**Found by** CI, in the test of [an earlier fix](trunks-connection-reset-when-address-bounces.md).

**How it shows.** An address leaves a server and comes straight back, with a connection that the server had dialled. About once in some hundred runs, the next message never reaches the carrier, whose keep-alive then draws a reset.

**Cause.** Logging showed a connection that was restored without an error. A capture of a failing run then showed segments of 69 bytes. The kernel takes a socket's options only once it is connected, and an ACK had arrived in the microseconds between. Its window was read without the scale, and the kernel fitted its segments to that.
What the peer might lack then took more than one flight. The peer had it all and said so, but Linux ignores an ACK for bytes that it has not sent. So it had nothing to do with a return: any adoption could meet it.

**Fix.** A restored socket is deaf until it is complete.

**Test.** `TestASegmentThatMeetsAHalfMadeSocketDoesNotShrinkItsSegments`, which failed in four of six runs without the fix, and `TestADialledConnectionComesStraightBackWithItsAddress`.
