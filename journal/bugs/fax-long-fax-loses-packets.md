# From its 32,768th packet on, a fax loses every packet that has zeros at bytes 8 to 11, such as its training

**Fixed.**

**Who found it.** A model that tested faxes and had written none of it.

**How it showed.** all of the training is lost, both ways, and the page data passes. The same goes for any data with four zeros there, such as the fill of short lines, up to number 49,151. Redundancy cannot mend a loss of 1.5 s.

**Cause.** anchor.acceptFax (internal/media/relay/fax.go) drops what looks like RTP with the latch's SSRC. After a change of port the latch knows no stream, so that SSRC is 0.

**Fix.** A packet that continues the fax's sequence numbers is never taken for audio, and no other is unless the latch knows the audio's stream. Asking only for a known stream would have left the bug for an end whose SSRC really is 0.

**Test.** `TestEveryPacketOfALongFaxPassesFromAnyPort`. [The script](../../test/repro/fax-long-fax-loses-packets) has the steps.
