# The lab blamed drains for silence that they had not caused

**Fixed.** Both faults were the lab's.

**Found by** models that ran scenarios with fresh seeds.

**A pause after a loss.** `very-slow-moves --seed 730113` had a drain gap of 1,458 ms. The end had lost 93 packets, in a gap that began with a stall of 2 s, 7 s before the drain. Its far end suppresses silence, and paused for 6.6 s. The gap ended with the next packet, so the judge cut it at the drain and counted the rest of the pause.
A gap now ends with its last lost packet if the first one after the pause comes on time. Its length is as before. `TestGapEndsBeforeAPauseOnlyIfNothingAfterThatIsLostOrLate` shows that.

**A browser's handshake.** Supervisors in browsers had gaps of 404 to 864 ms in a drain in two sites. The move of the mixer was a wrong guess. In a smaller run all nine had one of 204 to 566 ms, each just after its answer and as long as its ICE and DTLS handshake, whether or not a drain was under way.
A supervisor now has the time for its handshake that a browser has in a call between two ends. That allows 200 ms for the save of its keys, which two sites can exceed: [one gap was left](../attempts-moves.md).
