# A phone with `record: never` is in the recordings of a room's other parties

**Found by** a model that tested queues, recordings and rooms and had written none of the code.

**How it showed.** A phone with `never` and one with `always`, both of one tenant, meet in a room. The second one's recording has the first one's speech.

**Cause.** Each party is a call of its own, which judges only its own end's settings and records the mix that this hears.

**Fix.** Such a party's speech carries a mark, as does that of a paused one. The mixer passes the mark on with each frame that has the speech, and no anchor records such a frame. So no message between calls has to arrive in time.
At first the other voices in those frames were left out too. [A second stream](centre-room-recording-lacks-voices.md) without that speech now keeps them.

**Test.** `TestARoomMarksTheSpeechThatMustNotBeRecorded` and `TestAFrameSaysThatItHasUnrecordedSpeech`. Only the script covers the anchor's part. The script is `test/repro/centre-excluded-phone-recorded-in-room`.
