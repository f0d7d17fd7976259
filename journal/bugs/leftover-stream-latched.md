# A stream from an earlier call could be latched when ports ran short

**Found by** a model that read the manual against the specification and had written neither.

**How it showed.** A port remembered only its last call. When it was used twice in quick succession, an end that was still sending from the call before could win the latch.

**Cause.** Each call's stream replaced the one that the port shunned.

**Fix.** A port shuns the streams of its last four calls.

**Test.** `TestLeftoverStreamIsNoPartOfThePortsNextCall`, which now reuses the port three times.

**Cost.** 128 bytes for each port that has been used, in place of 32.

**What remains.** A neighbour behind the same NAT who has found the port can still get the audio of a phone that pauses in its first second, until that phone speaks again. Without SRTP his packets are exactly those of a phone that has started a new stream, and refusing them would silence that phone for good.
