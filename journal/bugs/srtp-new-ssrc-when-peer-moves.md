# An end with SRTP was given a new SSRC whenever its peer changed anchors

**Found by** the lab, in six drains with fixed addresses and SRTP on every phone, with a log of each save and order.

**How it showed.** An end that had used up its own SSRCs waited for two grants in one drain, one after the other: when its peer moved, and when it did. Its gap was 341 ms. Each such drain also spent two of the eight SSRCs that baresip takes.

**Cause.** The sender tells streams apart by their SSRC and their peer's anchor, so that a transfer to an end with the same SSRC is a new stream. A peer that moved looked like another.

**Fix.** An anchor keeps its name for a peer whose new anchor it was told of as that peer's onward one.

**Test.** `TestEncryptedPhoneKeepsItsSSRCWhenItsPeerChangesAnchors`.

**Cost.** None.
