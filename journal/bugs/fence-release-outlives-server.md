# A `release` hook outlived its killed server

**Fixed.**

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed.** A slow `release` of a killed process withdrew the address from the machine's next process, for 3.4 s of silence.

**Cause.** Only `hold` ran under the process that kills a hook when its node ends.

**Fix.** `release` runs under it too, but needs no lease.

**Test.** `TestATetheredCommandNeedsNoLease` and [the script](../../test/repro/fence-release-outlives-server).

**Cost.** One more process for each `release`.
