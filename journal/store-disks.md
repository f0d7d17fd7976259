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
forgotten vote.

## The forgotten vote

At first the member waited 2 s for the silent one, and then gave up its disk. That was safe, and it cost a run of random faults its majority: joining asks every member for its version,
and waits for the silent one again.

A candidate that holds a forgotten vote began its campaign before the others' write, so its log lacks that write. In any later term than the write's it cannot win, since every majority has a member
that holds it. Only the terms up to the write's are in doubt. So the member writes a vote for itself in that term into its log, and resumes. This is an argument, with a test of what is written; no model checks it.

The other delay was a leader that had lost its majority. Raft takes 1 to 2 s to notice, its followers went on naming it, and a returning member waited 3 s for a write that needed its own vote.
Now only the leader's own word counts, and it says when it hears no majority.

A member that must rejoin no longer lets etcd ask anyone. It writes its own first disk from the answer to its addition, an empty log and the list of seats, and etcd takes that for a restart.
That gives up etcd's check of the others' versions, which matters only between builds with different minor versions of etcd.

`BenchmarkReturn` times from the start of killed members' processes until a client sees one vote and has made a write. Median (worst) of five, in ms, on a shared 32-core machine at a load of 70 to 280:

| Members | Killed | Frozen | Before | After |
|---|---|---|---|---|
| 3 | 1 | 0 | 198 (206) | 209 (255) |
| 5 | 1 | 1 | 10,906 (11,149) | 286 (453) |
| 3 | 1, wiped | 0 | 1,243 (1,846) | 249 (255) |
| 5 | 1, wiped | 1 | 7,543 (9,411) | 246 (452) |
| 3 | 2 | 0 | 3,492 (3,693) | 237 (516) |
| 5 | 2 | 1 | 5,522 (5,577) | 669 (765) |

On a quiet machine of 8 cores the medians were 154 to 387, and the worst 408. These stores were nearly empty; [a full one takes longer](store-at-size.md#history-that-was-never-dropped).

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
- **A joiner thought that it voted** until it had applied its own addition. Its first disk now says that it is a learner.
- **A short wait for silent members shut out distant ones.** With 80 ms between sites, a connection and one request take longer than the 200 ms that we allowed, and giving up closed the connection. A greeting now outlives the try, and the next try waits for as long as the slowest took.
- **etcd's readiness came 7 s late** in two joins of one test, although the member had already been promoted. We serve clients without waiting for it.
- **Founders' IDs came from their addresses alone.** After wiping all three and founding again, a disk of the earlier cluster would have passed every check. Each founding now draws a token.

## Failing without exiting

etcd ends the process when a write fails, and that process carries calls. A child process would isolate it, but then freezing or killing a node would be two things.
Every such exit goes through etcd's logger, so a hook parks the goroutine for good, locks and all, and the member rejoins in a new folder. That leaks the old server's
memory and open files. The usual cause, a full disk, is headed off: the archive stops at 192 MiB free, and the member stops cleanly at 64.

A parked goroutine may hold etcd's lock on the list of members. The supervisor then hung on that lock and never restarted the member, and a grantor that reported a lost leader could have hung too.
We saw it only with etcd's own status handler put back, for a test. The supervisor now waits for the failure as well, and the grantor takes no lock.

## A campaign during a replay

On two cores a restarted member once stopped with Raft's "error scanning unapplied entries [1, 114): requested index is unavailable due to compaction". We read it as a log that began after a snapshot.
It was a log with no snapshot at all. After 100 entries etcd compacts its copy in memory, to 5,000 entries back or else to index 1, and it can do so before it tells Raft what it has applied.
A campaign in that moment scans from index 1. Raft's own timeout is ticked by the goroutine that does the telling, but our `MsgHup` can come at any time. Sending it in a loop during restarts broke the member in three runs of three.

etcd does not show when Raft has been told, so the window is made harmless. A new disk takes a snapshot at once, and later ones come every 2,500 entries, so a replay neither starts at 1 nor spans 5,000.
That left a follower that is handed over 5,000 entries in one megabyte. Raft hands over more only once it has been told of the last, so the member notes where each handout ends, and starts no campaign
while the last was longer than that. It still votes, and Raft's own timeout still runs.

The snapshot of a new disk opened the same window at the founding, as "[1, 4)". On a crowded machine two of about 60 test clusters never started. Founders now leave their first election to Raft's own timeout.

We could not provoke this case: nine catch-ups of 5,000 lease grants, with campaigns in a tight loop, broke nothing without the rule. Applying that many entries takes longer than saving them, so Raft is told first unless the disk is slow
and its goroutine then loses a race too. It could not have lost a write either. A member that fails keeps its files until a majority has committed its removal, and counts as having no disk meanwhile.

The same holds for an emptied member, which takes 1 to 2 s to vote when the store is full. That is the time to copy the store as a learner, which no majority counts. A second fault in that time stops the store, and loses nothing
(`TestABadDiskAndALaggardWaitForTheThird`).
