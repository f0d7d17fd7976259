# The members' disks are replaced in turn, as the runbook says, and a recorded call and a message that are in progress lose all that came before

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** the recording has nothing from its start until the first disk was back. The message lacks the same, and the caller hears "saved".

**Cause, as read in the code:** internal/sounds/keeper/repair.go copies only finished files, and Lacks (standing.go) and HeldBy (keeper.go) wait only for those. Nothing copies the chunks of a draft, which for a long call are hours of sound. Seal does not compare what it finds with what the server stored.

**Test.** [The script](../../test/repro/sounds-disks-in-turn-lose-call-in-progress) has the steps, and is expected to fail.
