# One crash reset a connection whose phone was 96 KB behind

**Found by** a model that listed the brief's promises and had written none of the code. The manual named it as an exception.

**How it showed.** After a burst to a phone on a slow or briefly broken link, its mark said only that it could not be adopted.

**Cause.** A mark holds all that the peer has not acknowledged, and the kernel let that grow to megabytes.

**Fix.** A connection's send buffer is 64 KB, and further messages wait in its queue, where a crash loses them as it does any that have not left. A mark may have 208 KB.

**Test.** `TestAPhoneThatIsFarBehindOutlivesACrash`. Its first form passed without the fix, since a new socket's buffer is small anyway.

**Cost.** A connection carries at most 64 KB for each round trip. By calculation that is about 1,300 messages a second at 50 ms, so a trunk that needs more must have several hosts or use UDP.
