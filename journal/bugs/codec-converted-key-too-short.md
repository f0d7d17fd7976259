# A converted call cuts a key to a sixth of its length, if the Opus phone's events have a clock of 8,000

**Fixed.**

**Who found it.** A model that tested phones and codecs and had written none of it.

**How it showed.** the carrier gets a key of 16 ms, which no receiver in the telephone network accepts (ITU-T Q.24 asks for 40 ms, and for refusal below about 20). The phone gets one of 600 ms.

**Cause.** anchor.convertKey (internal/media/relay/convert.go) scales by the clocks of the speech. media.Codecs keeps none for the keypad.

**Fix.** An anchor knows the clock of each payload type for keys, and scales a key's length by those. The clocks are stored at level 3.

**Test.** `TestAConvertedKeyKeepsItsLengthAndIsNotBegunAgainByAnHeir`. [The script](../../test/repro/codec-converted-key-too-short) has the steps.
