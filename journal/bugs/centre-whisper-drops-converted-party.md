# While a supervisor whispered, the recording of a converted call lacked the other party

**Fixed.**

**Who found it.** A model that tested voicemail and recordings on real processes, and had written none of them.

**How it showed.** A recorded agent with G.711 called a phone that had only Opus. From the start of a whisper, that phone's channel was empty and listed as `lost`: 8 of 11 s.

**Cause.** An end that may hear whispers records its peer's own packets in place of the mix. Their payload type was read by the agent's session, which did not have it.

**Fix.** In a converted call, the peer's packets are read by the peer's codecs.

**Test.** `TestAConvertedPeerIsRecordedDuringAWhisper` and `test/repro/centre-whisper-drops-converted-party`.
