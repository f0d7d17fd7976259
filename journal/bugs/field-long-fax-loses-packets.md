# After its 32,768th packet, a fax loses most packets whose image data begins with four zero bytes

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** the page arrives, and none of the 75 packets of zeros.

**Cause.** internal/media/relay/fax.go, acceptFax takes a packet that begins with 0x80 to 0xbf, and has the latch's SSRC at byte 8, for the last of the audio. Latch.AdmitFax has set that SSRC to 0.

**Fix.** A packet that continues the fax's sequence numbers is never taken for audio, and no other is unless the latch knows the audio's stream. Asking only for a known stream would have left the bug for an end whose SSRC really is 0.

**Test.** `TestEveryPacketOfALongFaxPassesFromAnyPort`. [The script](../../test/repro/field-long-fax-loses-packets) has the steps.
