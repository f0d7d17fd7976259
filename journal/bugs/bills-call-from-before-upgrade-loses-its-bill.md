# A call that was live in the upgrade lost its bill in a later crash

**Found by** a model that tested bills and had written none of the code.

**How it showed.** A call of 134 s without audio was billed 28 s, within its doubt.

**Cause.** The promise that an end's signs go on is a field of level 5. The roll's saves left it out, and nothing saved the call when the level rose.

**Fix.** No promise is made below level 5, so the rise is a change that is saved. Each call waits 1 to 46 s for that, by its id.

**Cost.** One save for each live call after `upgrade finish`: about 670 a second for 45 s at 30,000 calls, by arithmetic.

**Test.** `TestCallThatWasLiveInAnUpgradeKeepsItsBillThroughALaterCrash` in `internal/call`.
