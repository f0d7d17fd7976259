# The members' disks are replaced in turn, as the runbook says, and a recorded call and a message that are in progress lose all that came before

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-disks-in-turn-lose-call-in-progress), the recording has nothing from its start until the first disk was back. The message lacks the same, and the caller hears "saved".

**Cause.** Members copied and counted only finished files, and never the chunks of a draft.

**Fix.** A member copies every draft's chunks from each live member when it opens its folder, when it is listed, and for a removal. `members add` and `members remove` wait for that. Until then its answers are marked as partial, and a reader does not take them for part of a majority that agrees.

**Test.** `TestDisksThatAreReplacedInTurnKeepACallInProgress` and `TestARemovalWaitsForWhatACallInProgressHasStored`.

**Cost.** At each start of a member, every member reads the chunks of the calls in progress. Only those that it lacks are sent.

**What was rejected.** Copying again whenever any member returns would read all chunks in the middle of each fault, and adds no copy that a replacement needs. A seal still does not compare what it finds with what the server stored, so a message whose disks are all lost at once may be confirmed though it is short.
