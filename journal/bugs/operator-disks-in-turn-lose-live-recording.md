# Replacing each member's disk in turn, by the runbook, loses what had been recorded of every call that is still up

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** In [the script](../../test/repro/operator-disks-in-turn-lose-live-recording), the recording is silent from its start until the first member was back, which is over 10 s here, and lists that as `lost`. Every run.

**Cause.** Members copied and counted only finished files, and never the chunks of a draft.

**Fix.** A member copies every draft's chunks from each live member when it opens its folder, when it is listed, and for a removal. `members add` and `members remove` wait for that. Until then its answers are marked as partial, and a reader does not take them for part of a majority that agrees.

**Test.** `TestDisksThatAreReplacedInTurnKeepACallInProgress` and `TestARemovalWaitsForWhatACallInProgressHasStored`.

**Cost.** At each start of a member, every member reads the chunks of the calls in progress. Only those that it lacks are sent.

**What was rejected.** Copying again whenever any member returns would read all chunks in the middle of each fault, and adds no copy that a replacement needs. A seal still does not compare what it finds with what the server stored, so a message whose disks are all lost at once may be confirmed though it is short.
