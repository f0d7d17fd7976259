# A ledger that a force began gives way to the old one

**Found by** a model that tested the store and had written none of it.

**How it shows.** A member without a ledger is forced, begins an empty one, and serves. The old members return. The root's force stands, but they start their old ledger, and the forced member sets its own aside. The calls and registrations since the force are lost.

**Cause.** The new ledger began in term 1, without the leap that marks a force. It was also tied to the old one only by the founders' disks as its root remembered them, and a root of format 1 remembers none. So it passed for an older history, or another cluster's.

**Fix.** It leaps as any forced log does, and also removes the disks in the member's notes of the seats.

An image of the whole machine from before the upgrade has no such notes, so the two ledgers shared no ID. Now each [header](../store-histories.md) names the founding of its root, which ties them.

**What was tried.** Before headers, two rules were worked out on paper, and not built. One calls two ledgers related if their members' roots are. But a member with another cluster's forced disk may rejoin the root first, and its ledger would then replace ours.
The other lets the root's record of the founding say which ledger is the true one. But a ledger that an earlier build began by force need not be in that record, and would be given up on every member. Each loses more than it saves.

**Test.** `TestALedgerThatAForceBeganStands`. The script is `test/repro/store-forced-new-ledger-undone`, also with `--whole-machine`.

**Cost.** None.
