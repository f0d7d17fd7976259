# The log under the ledger

## Problem

Every write of every call went through etcd's one apply loop, so more servers set up hardly more calls ([call-rate.md](call-rate.md)). The ledger keeps typed state in memory.
It needs a log that orders its batches, costs little for each, and is as safe and as quick to elect as the root.

All members here are on one disk and on loopback. The figures of rate and CPU are ranges of three runs on a 32-core virtual machine that ran nothing else.
Those of latency, links and elections are single runs on 12 cores of their own, in a machine whose other cores and disk were busy.
Waking a thread is dear there, so they overstate what a real machine spends at low rates.

## Options

`experiments/etcd-as-log` puts the same ledger commands through both logs, and checks every answer. A call is four writes, about 6 KB before compression. Calls arrive at random at 24 servers, and last 1 s.
etcd is at its best: one key for each batch, no snapshots, no deletes. CPU is that of all three members, without archives.

| | Calls a second | A write, p50; p99, ms | CPU a call, µs | Each disk a call, KB |
|---|---|---|---|---|
| etcd as a log | 1,000 | 4.1 to 4.4; 12 to 13 | 6,830 to 6,960 | 15 |
| Raft, a group whenever the disk is free | 1,000 | 1.9 to 2.2; 4.2 to 5.5 | 2,920 to 3,060 | 8.9 to 9.7 |
| **Raft, paced groups and one greeting** | 1,000 | 5.4 to 5.6; 10 to 11 | **1,410 to 1,590** | 4.3 |
| etcd as a log | 20,000 twice, 15,900 once | 19 to 138; 51 to 779 | 530 to 580 | 5.5 to 5.9 |
| Raft, a group whenever the disk is free | 20,000 | 6.5 to 8.0; 18 to 465 | 290 to 300 | 3.4 to 3.6 |
| **Raft, paced groups and one greeting** | 20,000 | 8.8 to 9.6; 19 to 24 | **240 to 260** | 3.5 |
| The same, five members and 100 servers | 20,000 | 11 to 14; 33 to 45 | 560 to 570, of five | 3.7 to 3.8 |
| The same, three members | 50 | 1.2 to 1.4; 2.3 to 2.5 | | |

The runs last 4 to 8 s. The two bad p99s are from the machine's first minute; we did not find their cause.
etcd as a log does better than we had guessed, and would need no log of our own. But it costs two to five times the CPU, is at its limit at the target, and would still need snapshots of the state beside it.

## Roofline

A commit needs one synced write and two round trips, the client's and a follower's. `BenchmarkFloor` gave medians of 0.65 and 0.20 ms, so the floor is 1.05 ms. `BenchmarkBatches` gave 2.2 ms just after it, with three members
syncing one disk at once. On the idle machine a write at 50 calls a second took 1.2 to 1.4 ms; we have no floor from there.

The floor of the disk is a call's compressed bytes, and at 20,000 a second the 3.5 KB are little more. CPU is far from its floor of a few µs of applying: 80 µs a call on each member, most of it system calls and waking threads.
The leader is the first to fill. With 100 servers it reads and answers 24,000 to 27,000 batches a second, on 4.8 to 5.0 cores. Fewer and larger batches from the servers are the next thing to try.

## What the cost is made of

We expected the cost to be in bytes. It is in rounds: a sync, a message each way to each follower, and the threads that wake for them. With a free disk the leader started a round for nearly every batch.
So it now starts at most 250 groups a second, with a burst of 50. A quiet cluster never waits, and fences and claims start a group at once. While groups follow closely, the message that
only announces a commit is dropped too, since the next group carries it. That trades 3 ms of a busy cluster's writes for half of its members' CPU.

Three idle members with 24 clients used 0.50 cores, and 0.40 to 0.45 once one greeting carried the reports of both logs. Greetings were then still about two fifths of the profile, so a leader that has lasted a second is
now greeted every 40 ms, not 20, and followers bear its silence for 140 ms, not 125. Run side by side on crowded cores, that took them from between 0.66 and 0.71 cores to between 0.57 and 0.61.
Idle work is still over a quarter of the cost at 1,000 calls a second.

Batches are compressed once, by the server that makes them. The leader's link, every disk and the log in memory all gain, and the leader compresses nothing.

## Order without sessions in the log

A server has several batches in flight, and they must apply in order. The usual answer is a table of sessions with a buffer for batches that come early.
We need none: a member serves a connection in one term only, and the client begins each connection with its oldest unanswered batch. What reaches the log from a connection is then always a prefix of what
was sent on it. So there are copies but no gaps, and the ledger's counter for each server is enough.

That is why a follower does not forward proposals through Raft, which could lose one and keep the next. A client that cannot reach the leader has a follower relay its whole connection.

## Pushing back

Raft bounds what is uncommitted, but not what is committed and unapplied, and it refuses a proposal where we need it to wait. The leader here admits an ordinary batch only while less than 2 MiB is in its log and unapplied.
That one number covers a slow disk, slow followers and a slow machine, and it is all that a fence can wait behind. A follower that is 8 MiB behind in applying stops storing, which the leader sees as a slow disk.

## The leader's link, and loss

`experiments/ledger-link` times one batch after another, with each guard and without it.

| | Median; p99; worst, ms | |
|---|---|---|
| A new member copies 8 MiB over a link of 100 Mbit/s, unpaced | 1.9; 73; 87 | It votes after 1.04 s |
| **Paced** | 2.3; **13**; 18 | 1.17 s |
| One packet in twenty is lost each way, and the client waits for TCP | 2.2; 256; 497 | |
| **It sends again on a spare connection** | 2.2; **122**; 232 | |

A fixed rate for snapshots would be wrong on every link but one. The sender instead asks for an echo after each burst, takes what that needed beyond a bare round trip as the time for which it filled the link, and pauses as long.
One paced run on crowded cores had a batch of 2.0 s. It did not come again in 18 more joins, and we do not know its cause. Ordinary batches are not paced: one of 8 MiB filled that link's queue of 200 ms, and followers called elections.

Under loss a spare connection is used up by each stall, and a new one needs a handshake, which loses packets too. That is our reading of why the p99 is not nearer to 50 ms.

## One set of rules for two logs

The ledger's Raft is in our hands, so a returning member could start at once and withhold its vote. We kept the root's rules instead ([store-disks.md](store-disks.md), [store-election.md](store-election.md)),
behind two interfaces in `member/log.go`. They had been proved and tested, and a second set would need both again.

`BenchmarkLeaderLoss` freezes the leader of both logs, and times an urgent write to each. *Reported* means that members hear of the lapsing lease after 80 ms, which is then the floor. Median (worst) of 15, in ms:

| | Ledger | Root |
|---|---|---|
| Reported, 3 members | 89 (95) | 92 (198) |
| Reported, 5 members | 91 (94) | 94 (97) |
| Not reported, 3 members | 154 (330) | 238 (301) |

So the second log adds nothing to a takeover. Its client is a little quicker than the root's, because the new leader tells it at once.

With two leaders, two members of three would each need an election when lost. So the ledger's leader hands over to the root's, after 2 s, when the takeover's writes are done.

**Founding.** The root's founders cannot found the ledger: a directory of the last release may have other members by now. The root stores the ledger's first seats, and a mark that it has begun,
which is set before any client is served. Without the mark, losing the ledger's files on every member would found an empty ledger in silence.

## Mistakes

- **A large batch never arrived.** The client leaves a silent connection, and the member said nothing until it had read a whole frame. A batch that took over a second to send was begun again for ever.
  A member now speaks up for each 64 KiB that it reads. `TestALargeBatchCrossesANarrowLink` fails without that.
- **A pause passed for a removal.** A member noted the time, took a lock, and then compared the time with its patience. Under the race detector on a crowded machine the lock took over a second, and the member stopped.
  It now counts checks.
- **A sound disk was given up**, once in four runs of the members' tests, because its log was "already locked". Our reading is that a child process, started at that moment, still shared the lock of the log just closed.
  The root had this fault before. Both logs now wait for the lock to go.
- **A client's patience included one connection's handshake**, as a measure of distance. Under loss that handshake had often lost a packet itself, and sending again gained nothing. It now takes the quickest.
- **`members remove` was refused during an election**, because it counted only members that knew a leader.
- **The histories missed stale reads.** With the confirmation of reads cut out, every test of linearizability still passed: the clients leave a deposed leader too soon. It took a test that cuts a client off together with its leader.
  The test of power cuts does fail when the log's sync is cut out.

## Not done

The power cuts are made through FUSE, which takes back unsynced sectors but treats changes to folders as durable. A missing sync of a folder would not show.
