# A room's recordings listed a party's silence as lost if its phone sent empty keep-alives

**Fixed.**

**Who found it.** A model that tested voicemail and recordings on real processes, and had written none of them.

**How it showed.** A silent party sent a bare RTP header every 4 s. Another party's recording listed all 12 s of that silence as `lost`.

**Cause.** The anchor passed the packet on as speech, and the mixer takes a frame without a payload for the anchor's count of packets. That count came with [an earlier fix](centre-room-recording-lacks-voices.md).

**Fix.** A packet without a payload is no speech, so it is neither counted nor passed on.

**Test.** `TestAnEmptyKeepAliveIsNoLostSpeech` and `test/repro/centre-keep-alive-listed-as-lost-speech`.
