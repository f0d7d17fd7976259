# If the folder for sound is unusable from the start, no call is recorded and no message taken, while `status` and `doctor` say that all is well

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** the caller hears "Sorry, that is not possible at the moment", and the call has no recording. `status` lists no trouble and `doctor` exits with 0, for ever. Every run.

**Cause, as read in the code:** watcher.show (internal/sounds/keeper/health.go) raises nothing until the ledger has `sound/changes`, which only a stored file makes; so a store that

**Test.** [The script](../../test/repro/operator-unusable-sound-disk-unreported) has the steps, and is expected to fail.
