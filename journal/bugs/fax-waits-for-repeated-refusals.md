# A fax waited 25 s for the refusal of T.38

**Fixed.**

**Who found it.** A model that tested clients and connectors and had written none of the code.

**How it showed.** A gateway that refused with 500 or 503 got about 20 re-INVITEs, and the fax could not fall back to audio meanwhile.

**Cause.** Both passed for refusals that would pass.

**Fix.** While the other end waits for its answer, the third refusal without `Retry-After` is final. That does not hold for a re-INVITE that a takeover needs.

**Test.** `TestAFaxSoonLearnsOfARefusalThatNamesNoTime`
