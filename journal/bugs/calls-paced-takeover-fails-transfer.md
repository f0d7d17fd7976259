# A transfer failed while its call waited for the carrier's turn

**Found by** a model that tested phones and carriers, and had written none of the code.

**How it showed.** After a crash, a call whose takeover's re-INVITE still waited for `reinvites_per_s` was transferred to a phone with another codec. The transferor was told 503 after 10 s.

**Cause.** The re-INVITE that asks for the other codec waited for that turn too, although it takes none at any other time.

**Fix.** A change of codecs hurries the re-INVITE, as a session refresh does. A wait that the end has asked for still holds.

**Test.** `TestTransferThatNeedsAnotherCodecWaitsForNoCarriersTurn`.

**Cost.** The carrier gets that one re-INVITE beside its rate.
