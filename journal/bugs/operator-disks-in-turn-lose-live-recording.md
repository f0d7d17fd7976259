# Replacing each member's disk in turn, by the runbook, loses what had been recorded of every call that is still up

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** the recording is silent from its start until the first member was back, which is over 10 s here, and lists that as `lost`. Every run.

**Cause, as read in the code:** a member copies only finished files (repairer.round, internal/sounds/keeper/repair.go), never a draft's chunks, and Keeper.Lacks and Keeper.HeldBy

**Test.** [The script](../../test/repro/operator-disks-in-turn-lose-live-recording) has the steps, and is expected to fail.
