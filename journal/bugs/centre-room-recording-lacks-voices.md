# A recording in a room listed no gap for another party's lost speech, and lost all voices beside a paused or `never` party

**Fixed.**

**Who found it.** Models that read the manual and the recorder.

**How it showed.** In [the script](../../test/repro/centre-room-recording-lacks-voices), a second of one party's packets is lost, and another's recording lists nothing. Once a `never` phone joins, that recording has no other voice.

**Cause.** A mixer sends silence for speech that it lacks, and could not tell that from silence which a phone suppresses. The anchor also numbered a mixer's frames anew, so those that never came passed for suppressed silence.
A mixer made one mix for each party, and a frame with forbidden speech was left out whole.

**Fix.** Each anchor tells its mixer every 200 ms how many packets of speech its end has sent, by their sequence numbers. If that is 100 ms more than has come, or the party comes back at a new anchor, the mixer tells the listeners which frames lacked it. It does so too when it drops speech to lessen its delay.
The recorder stores a mark for that stretch, which is a chunk of odd length with no sound. The gap is thus listed, and the other voices in it are kept. A member of an older release takes a mark for an empty chunk.
A mixer's frames are recorded under its own numbers. A party that is recorded gets a second mix without the forbidden voices, which is not played.

**What was rejected.** Leaving a frame out whenever any party is overdue would lose the other voices, and would list each pause of a phone that suppresses silence.

**What remains.** Only a party's next packet shows that it has lost any, so nothing is listed if it never returns. Sequence numbers do not say where in a pause the loss was, so the whole pause is listed, up to a minute.

**Test.** `TestARoomsRecordingListsWhatItLacksOfAnotherParty`, `TestARoomIsRecordedWithoutAnUnrecordedParty`, and the seeded `TestAListenerIsToldOfLostSpeechAndNotOfSilence`.

**Cost.** A speaking party's anchor sends five more small frames a second. While a forbidden party is in the mix, each recorded one counts as two seats.
