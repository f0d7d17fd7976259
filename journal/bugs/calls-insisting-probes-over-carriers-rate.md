# The re-INVITE after an ignored OPTIONS did not keep to the carrier's rate

**Found by** a model that tested phones and carriers, and had written none of the code.

**How it showed.** A silent carrier that ignored OPTIONS got 30 re-INVITEs in a second, at a rate of 3.

**Cause.** That re-INVITE was wanted without a turn, unlike the one after a refused OPTIONS.

**Fix.** It takes a turn. [No OPTIONS decides](calls-paced-takeover-clears-silent-ends.md) meanwhile.

**Test.** `TestReinviteAfterAnIgnoredOptionsWaitsForTheCarriersTurn`.

**Cost.** An end that has gone is found later by the wait for its turn.
