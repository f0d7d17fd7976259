# One crash reset a connection whose phone was 96 KB behind

**Found by** a model that listed the specification's promises and had written none of the code. The manual named it as an exception.

**How it showed.** After a burst to a phone on a slow or briefly broken link, its mark said only that it could not be adopted.

**Cause.** A mark holds all that the peer has not acknowledged, and the kernel let that grow to megabytes.

**Fix.** At most 96 KB of a connection are unacknowledged, and further messages wait in its queue, where a crash loses them as it does any that have not left. A mark may have 208 KB.

**Test.** `TestAPhoneThatIsFarBehindOutlivesACrash`. Its first form passed without the fix, since a new socket's buffer is small anyway.

**What failed.** The first try set the socket's send buffer to 64 KB. The kernel goes on filling the last segment past that, and marks of 171 KB were seen.

**A second bug.** The test then failed 3 times in 10. An heir counts a backlog of over four segments as sent, so its kernel waited 3 s and repeated the first. If the phone had that, its ACK echoed the dead server's clock, and the kernel
took 5 s for the round trip and waited 15 s for its next try. The heir now provokes an ACK after 250 ms and bounds the wait at 1 s. Linux before 6.15 has no such bound; with it left out, the test took 9 s in place of 4.5 s, and the connection went on.

**Cost.** A connection carries at most 96 KB for each round trip. By calculation that is about 2,000 messages a second at 50 ms, so a trunk that needs more must have several hosts or use UDP.
