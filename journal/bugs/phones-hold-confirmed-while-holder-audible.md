# A hold was confirmed while the holder could still be heard

**Found by** a model that tested the server with scripted and real phones and had written none of it.

**How it showed.** With one link between servers down, a hold got its 200 and the other end heard the holder for over 3 s more.

**Cause.** The 200 waited for the holder's own anchor to be muted. That anchor went on forwarding, and only the order to the far anchor shut the holder out.

**Fix.** The order that mutes a holder's anchor also stops it from passing on the holder's RTP. RTCP still passes. The audit's A77, which followed a blocked link too, fits this cause but was not run again.

**Test.** `TestAnEndThatHoldsIsCutAtItsOwnAnchor` and `TestHoldThatFirstShowsInAnAnswerIsAHold`. The script is `test/repro/phones-hold-confirmed-while-holder-audible`.

**Cost.** None. A holder of the last release ignores the order, and behaves as before.
