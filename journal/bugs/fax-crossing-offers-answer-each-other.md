# Two offers of T.38 that crossed were taken for each other's answers

**Fixed.**

**Who found it.** A model that read this part and had written none of it.

**How it showed.** In a test, each end's answer had the other's offered attributes, which may be beyond its own.

**Cause.** `takeAhead` treats T.38 as a codec, and two offers of one codec agree.

**Fix.** If the attributes differ, one offer gets 491, as it would without the cluster. The other is passed on.

**Test.** `TestOfTwoFaxOffersThatCrossOneIsPassedOn`.
