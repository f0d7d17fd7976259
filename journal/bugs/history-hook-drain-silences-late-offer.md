# A call without an offer that is answered in a slow drain starts with a silence

**Found by** a model that checked a record of calls against the promises and had written none of the code.

**How it shows.** Addresses move by a hook that takes 1 s. A caller with SRTP on TCP or TLS dials without SDP, and is answered while the hook of a drain runs. Its call is silent both ways for 0.6 to 1.3 s, in three runs. With an offer the worst gap was 0.04 s.

**Cause.** Read, and not traced. While the hook runs, the old holder passes on audio but no SIP, though the heir already sends it. So the 200 arrives, and its ACK does not until TCP repeats it. That ACK has the only copy of the caller's key.

**Fix.** The holder now [serves the address until it has moved](../slow-moves.md#a-drain), so the ACK arrives. The script's longest silence was then 0.05 s, in one run.

**Test.** `TestADrainCarriesAudioAndSignallingUntilASlowMoveIsDone`, and `test/repro/history-hook-drain-silences-late-offer`.
