# Proving that a disk is current

## Problem

Raft is safe only if a member remembers what it acknowledged. Say that A and B hold a write and C does not. A comes back on last night's image while B is down.
A and C elect each other, and the write is gone with no error. Nothing on A's disk says that it is old.

## Options

| Option | Verdict |
|---|---|
| A boot counter or a clean-shutdown mark on the disk | It is restored with everything else. A copy of a running member has the current boot's number. |
| Start, but withhold votes until caught up | etcd's transport feeds Raft directly, so this needs a fork of etcd. |
| Always rejoin as a learner | Safe, but every restart copies the whole store, and a restart of all members has nobody to join. |
| **Have the others commit a write while this member is still stopped** | Chosen. A majority that excludes it then holds everything, and an old log is no worse than a member that has been away. |

Two things remain after that write. The leader may remember that the member had more, and would never send it again; so members tell each other
their index five times a second or more, and one whose log is shorter than anyone saw rejoins. And with five members a silent one may be a candidate that holds a
forgotten vote; then too the member rejoins.

## With no majority

The first idea was to start everyone and make the most advanced member campaign first. That is a race, and two laggards can win it.
Instead **only a bare majority starts, and the most advanced log is in it**. A leader needs every one of those votes, so Raft's own rule does the rest. No timing is involved,
and the rule is a pure function with a property test.

It needs every member's log, so with three members and one missing it waits. We looked for a way to let a member that never stopped vouch for one that returns.
It fails on a plain sequence: copy B's disk, freeze A, write through B and C, kill both, restore B, thaw A. A saw nothing that B's disk lacks. So the cluster waits, and says for whom.

## One override, not two

There was briefly a gentle override, "trust this disk", beside forcing one member to go on alone. It was dropped before it was tested: the missing member could return
with committed entries that the others had since overwritten, and Raft does not compare logs below the commit index. Forcing removes every other member's ID, so each
must come back as a learner.

## Mistakes

- **A learner names its last leader for ever**, since it never campaigns. A restarting member believed it, waited for a majority that needed its own vote, and deadlocked.
  The test that loses each disk in turn found it. A member now names a leader only if it has just heard from it.
- **A joiner thinks that it votes** until it has applied its own addition.
- **etcd's readiness came 7 s late** in two joins of one test, although the member had already been promoted. We serve clients without waiting for it.
- **Founders' IDs came from their addresses alone.** After wiping all three and founding again, a disk of the earlier cluster would have passed every check. Each founding now draws a token.

## Failing without exiting

etcd ends the process when a write fails, and that process carries calls. A child process would isolate it, but then freezing or killing a node would be two things.
Every such exit goes through etcd's logger, so a hook parks the goroutine for good, locks and all, and the member rejoins in a new folder. That leaks the old server's
memory and open files. The usual cause, a full disk, is headed off: the archive stops at 192 MiB free, and the member stops cleanly at 64.

## An open fault

On two cores, `TestKamailioNeverHoldsTwoContactsOrAStaleOne` failed once. A member that had just been restarted stopped, twice, with Raft's "error scanning unapplied entries [1, 114): requested index is unavailable due to compaction",
and the next fault then left no majority. Raft makes that scan when it starts a campaign, and it had applied nothing although its log began after a snapshot. Whether our own `MsgHup` or Raft's timeout started the campaign is not known.
