# A phone that calls without SDP could not pick up a call that came without SDP

**Found by** a model that checked its record of requests against the promises and had written none of the code.

**How it showed.** The pickup got 488.

**Cause.** Each end's offer was made from the other's codecs, and neither had named any.

**Fix.** Both are offered the common codecs. If they choose differently, one is asked to follow as in any call.

**Test.** `TestPickupWithoutAnOfferOfACallWithoutOne`. The script is `test/repro/calls-pickup-without-offers-refused`.

**Cost.** None.
