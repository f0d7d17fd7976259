# One keep-alive from a fax adapter's audio port makes the cluster send T.38 there, and not to the port in its SDP

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** a call changes to T.38, which the adapter takes on a new port. Its audio port sends one more keep-alive (CRLF). The carrier then sends first. Behind a NAT, a second adapter sends a STUN request and a STUN indication from its audio port, and then T.38. With --control there are no keep-alives. The result: the first gets nothing until it sends itself. The second is never heard. Both work with ca0c8924.

**Cause:** AdmitFax (internal/media/latch/fax.go) now latches to the former audio port on any packet that is not RTP or RTCP, and takes two whose first bytes differ by up to 101 for proof of UDPTL.

**Fix.** From the audio's former port, only a packet with the form of UDPTL counts. The fix for [a fax from that port](field-fax-from-audio-port-dropped.md) had caused this bug, which no release had.

**Test.** `TestKeepAlivesFromTheAudiosPortDoNotDrawTheFax`. [The script](../../test/repro/fax-keep-alive-from-audio-port-takes-fax) has the steps.
