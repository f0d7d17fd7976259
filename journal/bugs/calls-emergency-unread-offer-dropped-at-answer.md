# An emergency call with an unreadable offer was cut off at the answer

**Found by** a model that tested the latest fixes and had written none of them.

**How it showed.** The offer was in a compressed body, or in a multipart with a bad boundary. Both ends got BYE after the caller's ACK.

**Cause.** The fix for a location without SDP took every unreadable body for one without an offer. The phone had made one, so its ACK had no answer.

**Fix.** A body that is encoded, or shows an audio line that we cannot take out, gets 415 with what we accept, and the phone calls again with plain SDP.

**Test.** `TestEmergencyCallWhoseOfferCannotBeReadIsAskedForAPlainOne`. The script is `test/repro/calls-emergency-unread-offer-dropped-at-answer`.

**Cost.** One more round trip for such a phone.
