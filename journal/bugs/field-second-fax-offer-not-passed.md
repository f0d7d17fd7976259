# A second T.38 offer with other attributes is accepted, but the other party is never told them

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** it gets 200, and the fax machine still has 14,400 bit/s and 400 bytes.

**Cause.** probably internal/sip/sdp/codec.go, Codec.Is and Understands, which leave out the Params that hold T.38's attributes.

**Fix.** An offer with other attributes waits while the other party is offered them, and is answered with that party's answer, or refused if that party refuses. An answer's attributes cause no further offer, or two ends could go on for ever.

**Test.** `TestASecondFaxOfferReachesTheOtherPartyOnce`. [The script](../../test/repro/field-second-fax-offer-not-passed) has the steps.
