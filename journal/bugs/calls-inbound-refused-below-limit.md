# A caller got 486 below the limit

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** An outside caller gets 486 although the tenant and the trunk have no call at all and a phone or spare trunk is free.

**Cause.** call/limits.go counted judges the caller's leg by a count that includes the call's own outgoing legs, which are admitted in the same save, and ends the call.

**Fix.** The newest leg is judged first, and one that is refused leaves its place to the older ones.

**Test.** `TestOnlyTheLegsThatDoNotFitAreRefused` and `TestALegThatHasLeftKeepsNoPlace`. The script is `test/repro/calls-inbound-refused-below-limit`.
