# Digits sent by INFO were lost in a crash

**Found by** a model that read the manual against the brief and had written neither.

**How it showed.** An heir dropped every digit that had been accepted and not yet confirmed by the other end.

**Cause.** It could not know which had been sent, and a digit played twice is worse than one lost.

**Fix.** A digit is saved with its CSeq before it leaves. An heir sends those that have none, and repeats the one in flight as a copy, which an end on UDP recognises.

**Test.** `TestDigitsThatWaitAtACrashArriveOnce`, with a crash at each step.

**Cost.** One more write for a digit that had to wait behind another request.

**What remains.** The one digit in flight is still dropped for an end on TCP or TLS or on a fixed address, and after an outage of over 16 s. There a copy can pass for a new request: a connection keeps no finished transactions (RFC 3261 §17.2.2), and another address makes another transaction. The heir cannot know whether the first left.
