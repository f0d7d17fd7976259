# After a force during an upgrade, an estimate replaced a true record

**Fixed.**

**Who found it.** A model that tested the fresh fixes of the store and had written none of them.

**How it showed.** A forced member of ca0c8924 wrote a call's true record of 30.6 s. Once the upgraded members were back, all listed 6.5 s.

**Cause.** Estimates for calls that are live only on a returning disk were new, and made at any level. An earlier build prefers the record with the earlier owner, which was the estimate.

**Fix.** They are made only from level 3. Below it such a call has no record, as before. The rule that chooses between two records is still not tied to a level, so members of two releases might choose differently; that was read, and not shown.

**Test.** `TestNoEstimateIsMadeWhileAnEarlierBuildMayRun`
