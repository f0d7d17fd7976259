# An address on its way was given up because its carrier did not answer

**Fixed.**

**Found by** a model that ran `very-slow-moves --seed 730113`.

**How it showed.** After a loss, an heir gave a trunk's address up 15 s into its move of 20 s, and so did the next. Their requests took effect in turn, which silenced calls again after they had recovered, and left a doubt on a bill.

**Cause.** The new rule that moves an address whose carrier answers only other servers did not wait for the address to arrive.

**Fix.** Its 5 s count from the arrival.

**Test.** `TestACarrierIsNotMissedAtAnAddressThatIsStillOnItsWay`. The scenario then passed once with that seed, but it lost another server than before.
