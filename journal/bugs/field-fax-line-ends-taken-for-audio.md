# A long fax lost the ends of its lines when its sender's audio had the SSRC 1 and the same port

**Fixed.**

**Who found it.** A model that tried what real adapters do.

**How it showed.** After a jump to sequence number 40,000, none of 50 packets that began with fill bits arrived.

**Cause.** [An earlier fix](fax-long-fax-loses-packets.md) trusted only the fax's sequence numbers. After a gap, or at a new holder, a packet that looked like RTP with the audio's SSRC was dropped, and so never brought the numbers up to date.

**Fix.** A packet whose lengths add up to whole UDPTL, with its redundancy or FEC, is never taken for audio. That needs no state. None of 65,535 packets of G.711 silence passes the check.

**Test.** `TestWholeUDPTLIsNotTakenForTheAudioWhoseSSRCItHas` and [the script](../../test/repro/field-fax-line-ends-taken-for-audio)
