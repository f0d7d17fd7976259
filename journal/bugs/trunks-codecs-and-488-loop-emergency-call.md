# A 488 on a trunk with `codecs` looped an emergency call

**Found by** a model that tested trunks and had written none of the code, and again by one that played carriers.

**How it showed.** The carrier got the same offer for 911 2,505 times in 20 s, and the spare was never tried. An ordinary call sent 249 INVITEs.

**Cause.** Whether a second offer was worth making was computed from the first offer, by other code than made the second. That code did not know the trunk's list, which took the added codec out again.

**Fix.** `MayBeOfferedMore` builds the widened offer by the very function that would send it, and compares the two. Each retry therefore has a speech codec that the last lacked, and there are only three. A flag that allows one retry was the other option. It would still have sent one useless INVITE to an emergency service.

**Test.** `TestACarrierThatRefusesEveryOfferGetsNoneTwice`. The scripts are `test/repro/trunks-codecs-and-488-loop-emergency-call` and `test/repro/field-codec-list-traps-emergency-call`.
