# A full link dropped a BYE for good

**Found by** a model that read the code, and had written none of it.

**How it showed.** One end sent 40,000 OPTIONS a second in its dialog, which filled a link of 8 Mbit/s to its call's owner. Another call's BYE, from a phone on TCP, never got its answer.

**Cause.** A link dropped whatever came past its bound, and reported no gap, so nothing was replayed. The receiving loop dropped without regard to kind too. And a server passed on far more of one end's requests than the call's inbox would take.

**Fix.** A server passes on no more of one end's requests in half a second than its call has room for. In the link and in the loop, what nobody repeats has twice the room of reports, lamps and repeated datagrams. A link that drops such a message all the same reports a gap once it has drained.

The script's BYE is answered within 0.1 s.

**Cost.** Over 64 requests in half a second from one end on UDP wait for their next copies, if its call's owner is another server.

**Tests.** `TestAnEndsFloodIsNotPassedOnButItsByeIs` and `TestAFullLinkReportsWhatItDroppedAsAGap`.
