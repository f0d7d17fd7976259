# Pulses by INFO never came back after a few slow seconds

**Fixed.**

**Cause.** Only an accepted probe ended the pause, and in the pause every probe was OPTIONS, which such an end refuses.

**Fix.** Every probe takes [a method whose echo counts](../echoes.md), if the end has one.

**Tests.** `test/repro/bills-info-pulses-never-resume` and `TestASlowSilentEndGetsFewReinvitesAndPulsesOnceItIsQuickAgain/INFO`.
