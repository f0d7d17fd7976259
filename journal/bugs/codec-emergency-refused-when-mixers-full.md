# Full mixers refused an emergency call that needed conversion

**Fixed.**

**Who found it.** A model that tested phones and codecs and had written none of it.

**How it showed.** With 58 converted calls on one thread, an Opus phone's call to 911 got 488.

**Cause.** Every question about conversion asked for a free mixer.

**Fix.** An emergency call needs none. If no server has room, it is mixed at its own anchor's address, as a call is after a takeover.

**Test.** `TestAnEmergencyCallIsConvertedBetweenAnyTwoCodecsThoughTheMixersAreFull`.

**Cost.** A full mixer takes one more call for each emergency.
