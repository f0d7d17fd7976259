# A caller with early media was billed before its 200 came

**Found by** a model that tested bills and had written none of the code.

**How it showed.** A drain between sites held the 200 for up to 2 s, and the bill was up to 1.8 s too long with no doubt.

**Cause.** The caller's audio, which had never stopped, counted as the sign that it had the answer, except just after a fault.

**Fix.** The ACK counts wherever it comes within 5 s, and the start may lie anywhere from when the 200 left. In the script the worst bill is 0.84 s too long.

**Cost.** A caller with early media whose ACK is 1.75 to 5 s late is billed that much less, with a doubt.

**Test.** `TestEarlyMediaDoesNotShowThatACallerHadA200ThatItAcknowledgedLater` in `internal/call/liveness`.
