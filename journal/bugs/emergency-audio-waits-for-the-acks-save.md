# An emergency call with a late offer was silent until its ACK was saved

**Fixed.**

**Who found it.** A run with syncs of 2.5 s, in which such a call with SRTP [was silent for 5.4 s](../attempts-calls.md).

**Cause.** The caller's key comes only in its ACK, and anchors changed only after the step's save. The test then showed a second way, without SRTP: on UDP the service was sent no offer either, and sent nothing until our ACK, which waits for the same save.

**Fix.** The step that brings a caller's first key gives the anchors their orders before its save. That is safe, since our own key was saved with the 200, a holder's first SSRCs need no grant, and an heir without the answer asks for it again. An emergency service is always sent an offer.

**Left as it was.** A call with a script, or whose recording begins in that step, still waits, since a prompt or a file must be stored first.

**Test.** `TestAnEmergencyCallWithALateOfferHasAudioBeforeItsAckIsSaved`, which failed with and without SRTP.
