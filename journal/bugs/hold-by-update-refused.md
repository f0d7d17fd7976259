# A hold got 488 while its end had yet to follow a change of codec

**Found by** `test/repro/history/offers.py`, which makes random offers, holds and transfers.

**How it showed.** One end had changed its codec, and the other held before it had had the re-INVITE that would make it follow. The hold got 488, by UPDATE and by re-INVITE alike.

**Cause.** An offer was judged only against the codecs of the peer, which had moved on.

**Fix.** While the two share no codec, an offer of one that the end already uses is accepted. The end is asked to follow afterwards.

**Test.** `TestHoldIsAcceptedWhileItsEndHasYetToFollowAChangeOfCodec`.

**Cost.** None.
