# A trunk stayed with a server that had lost only its way to the carrier

**Fixed.**

**Who found it.** A model that read the code, and had written none of it.

**How it showed.** By reading: the trunk was down for every server, emergency calls included, for as long as the cut lasted.

**Cause.** The owner cannot tell that from an outage of the carrier, and nobody else asked.

**Fix.** Up to three other servers probe the carrier of a trunk that is down, and publish whether it answers. If it does for 5 s, the owner gives the address up. Moving it on trial, without that evidence, was rejected: one large carrier's outage would set most servers aside at once.

**Test.** `TestAServerSaysWhetherTheCarrierOfATrunkThatIsDownAnswersIt` and `TestATrunksAddressMovesOnlyIfItsCarrierGoesOnAnsweringAnother`. It was not run on real processes.

**Cost.** It needs level 3. A carrier that is down gets up to three more OPTIONS every 2 s. The trunk is found down only 8 to 23 s into the cut, and moves about 8 s later. A carrier that ignores all our other addresses gives no evidence, so its trunk stays.
