# After a drain, a vanished party was billed for its controller's 200s to INFO

**Fixed** by [the rule for echoes](../echoes.md).

**Cause.** The call stored the time of an echo and not its method, so the heir took a 481 to OPTIONS for proof of it.

**Tests.** `test/repro/bills-drain-proves-info-echoes` and `TestAVanishedEndIsNotBilledForWhatItsControllerAccepts`.
