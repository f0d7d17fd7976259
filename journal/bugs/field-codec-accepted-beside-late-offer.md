# A codec that the phone lacked was accepted beside its re-INVITE without SDP

**Found by** a model that checked a record of calls against the promises and had written none of the code.

**How it showed.** The carrier got 200 for G.729, and the call stayed up in silence.

**Cause.** Our 200 offered the phone only the carrier's new codec. Until the ACK the phone then had no agreed codec, which passed for having no peer, so anything was accepted.

**Fix.** An offer in a 200 cannot be refused, so it always keeps a codec that is in use.

**Test.** `TestChangeOfCodecThatCrossesAReinviteWithoutAnOfferIsRefused`. The script is `test/repro/field-codec-accepted-beside-late-offer`.

**Cost.** None.
