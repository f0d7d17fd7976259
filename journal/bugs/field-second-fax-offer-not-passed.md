# A second T.38 offer with other attributes is accepted, but the other party is never told them

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed:** it gets 200, and the fax machine still has 14,400 bit/s and 400 bytes.

**Cause, as read in the code:** probably internal/sip/sdp/codec.go, Codec.Is and Understands, which leave out the Params that hold T.38's attributes.

**Test.** [The script](../../test/repro/field-second-fax-offer-not-passed) has the steps, and is expected to fail.
