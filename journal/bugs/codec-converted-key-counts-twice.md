# In a converted call, one key arrives as two if it is down during a drain, or for over 1.4 s

**Fixed.**

**Who found it.** A model that tested phones and codecs and had written none of it.

**How it showed.** each arrives as two events, with two timestamps and two marker bits, so a menu at the far end takes two digits.

**Cause.** anchor.convertKey (internal/media/relay/convert.go) begins an event at each timestamp that its seat has not seen. The heir's seat has seen none, and an event at 48 kHz goes on under a new timestamp after 65,535 ticks (RFC 4733 §2.5.1.3).

**Fix.** Conversion tells presses apart by the rule that menus use, which knows segments, creeping timestamps and repeated ones. An heir leaves out the rest of a press that began before its own first frame, since its stream has another SSRC and cannot continue the event.

**Test.** `TestAFollowerBeginsEachPressOnceAndKnowsItsLength` and `TestAConvertedKeyKeepsItsLengthAndIsNotBegunAgainByAnHeir`. [The script](../../test/repro/codec-converted-key-counts-twice) has the steps.

**Cost.** A converted key that is down during a move ends there, without an end packet. One that begins in the move's gap is lost, like the speech.
