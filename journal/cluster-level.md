# A level for the cluster

**The problem.** Read in the code of fcf2955: a member that does not know one command skips its whole batch and goes on, and an heir drops a
call's unknown fields at its next save. So the first new command or field would have lost data in a rolling upgrade.

The hard part is that fcf2955 knows no levels, and must still be shut out.

## Shutting out a release that knows no levels

| Option | Outcome |
|---|---|
| A new key in the view | fcf2955 ignores keys that it does not know. |
| A new format number in every value, as from format 1 to 2 | The codec would need the level as global state, and simulations at two levels share a process. |
| A higher `user_version` in the archive | A wrong guess: fcf2955 only logs that, and runs on. |
| **An entry among the servers' that it cannot decode** | Chosen. Every node mirrors it and ends on it, running or starting. Its message quotes the key, so the key says what to do. |

An old member starts its ledger before its mirror has that entry. So the leader gives a batch above level 0 another kind of log entry, at which
fcf2955 stops, and a snapshot's format counts on with the level. The level then rises in three steps: that entry (the *floor*), the ledger, the view.

If every member is started with fcf2955 after the finish, the first to end may leave the last without a majority, so that one waits and does not end.
The test then starts them all with the new build, and finds every record and registration.

## Knowing that every node is upgraded

A stored claim would outlive a roll-back, and an old server that rewrites another's entry drops the field. So `upgrade finish` asks each node, and
its write is conditional on nobody having joined since. A node that is rolled back in between ends at the floor.

## Guarding fields

An `if` at each place that sets a field is easy to forget. A field has the tag `level:"1"` instead. Below that level a save drops it from a copy, so an heir
sees what it would see after fcf2955, and provisioning that sets it is refused. At the highest level this costs one comparison.

`test/fields` walks every encoded type and compares its keys and kinds with those of fcf2955. Checking what the simulation stores was the first idea,
but that runs no member, mark or SRTP. On its first run the test found one field without its tag, in a question between members.

## Unreadable batches

The leader reads each batch once more before it proposes it, on the connection's goroutine and without copying its blobs. That cost has not been measured.
A member that cannot read a committed batch stops as for a broken disk.

Three tests relied on the skipping. `FuzzApply` now wants exactly one of a result and a refusal, the busy ledger of `callstore` sends a bare header
in place of a cut batch, and the voter's counting machine returns an empty result in place of none.

The check that names a running member of format 1 stays: it guards that release's disks in an upgrade that stops every node.
