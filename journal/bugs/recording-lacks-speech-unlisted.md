# A recording had a ringing tone or a prompt in place of speech, and listed no gap

**Fixed.**

**Who found it.** The lab, in `centre-in-two-sites` at 848f70c1.

**How it showed.** Before any fault, the recording of a call through a menu lacked the first 258 ms of its callee, and listed no gap.

**Cause.** The stored file has 200 ms of ringing tone there. The callee had answered just as the tone began, and a tone that has begun sounds for 200 ms.
The recorder took what the caller was sent, so anything that the anchor played in place of the other party hid that party's speech. So did the announcement that a call is recorded, a room's prompts, and the silence that an anchor sends while its mixer is gone.
The first guess, a latch that waited behind the phone's NAT, was wrong.

**Fix.** The recorder takes the other party's or the mixer's packets before the anchor decides what to play. Tones, music and the anchor's own silence are never recorded, and a prompt is added to the speech.
Where a prompt, or the silence presumed after comfort noise, fills the place of lost packets, a [mark](centre-room-recording-lacks-voices.md) lists them.

**Reruns.** A copy of the scenario with 100 calls, all phones recorded and the same seed passed on four cores, with 221 recordings. So did `small-recordings`.

**Test.** `TestSpeechIsRecordedWhileARingingToneEnds`, `TestARoomIsRecordedWhileAPromptPlays`, `TestSpeechThatIsLostOneWayAfterComfortNoiseIsListed` and `TestAPromptHidesNeitherSpeechNorItsLoss`.

**Cost.** A recording now has words that were said to its party during a tone or a prompt, and that the party did not hear.
