# A hang-up in a takeover made untested echoes count

**Fixed** by [the rule for echoes](../echoes.md).

**Cause.** The test of the stack was skipped if the last echo lay near the crash, whose time is only presumed.

**Tests.** `test/repro/bills-hang-up-in-takeover-trusts-echoes` and `TestAVanishedEndIsNotBilledForWhatItsControllerAccepts`.
