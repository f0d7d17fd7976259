# A caller that only listened lost its whole bill when its audio had nowhere to go

**Found by** a model that tested bills and had written none of the code.

**How it showed.** It had heard 20 s, and then moved behind a NAT. The call was cleared with `audio_lost` and billed 0 s, with no doubt.

**Cause.** An end that had never been heard was taken for one that never could hear.

**Fix.** The call lasts until audio for that end first had nowhere to go. It is still billed nothing if that was within 5 s of the answer.

**Test.** `TestListenerWhoseAudioLaterHasNowhereToGoIsBilledForWhatItHeard` in `internal/call`.
