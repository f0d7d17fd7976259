# In a drain with fixed addresses, two ends stayed on their old anchors

**Found by** the model that led the work, with the lab: nine drains and restarts of three servers with fixed addresses, 80 calls, seed 71. A model that tested calls under load, and had written none of the code, found it too, and lost four calls in twelve drains.

**How it showed.** One call was silent both ways for 6.2 s, though both ends had accepted their new anchors within 30 ms. Another had a gap of 199 ms. A probe's re-INVITE ended the silence.

**Cause.** Some ends send to wherever their audio last came from, as Asterisk does behind a NAT. The old anchor sends until the end's 200 has arrived, so its last packets drew such an end back to it, and it was then closed.
The first packet from the new anchor puts that right. But if both ends are of this kind, or the peer is muted, there is none. The probe for ends that never reach their new anchor did not act, probably because one packet had.
The first guess was that the new port refused the stream as one left from an earlier call.

**Fix.** The old anchor stays, muted, and passes the end's audio on. It is asked after 0.75 s whether the end still sends to it. If so the end gets a second re-INVITE, after which nothing draws it back.
A packet of our own from the new anchor was rejected: it would need a codec and an SRTP stream that every end takes.

**Test.** `TestEndsThatLatchOntoTheirOldAnchorsInADrainAreHeardAndToldAgain`. The script is `test/repro/history-fixed-drain-strands-latching-ends`.

**Cost.** Each end of such a drain keeps a second port for 0.75 s. Nothing is stored.
