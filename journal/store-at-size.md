# What stops the store's one apply loop, and what fills a server

## Problem

2,000 calls a second held for 5 s but not for 30. With 100 servers the leader's link filled, and servers had 425 to 620 MB against an aim of 250.

## The apply loop

At 2,000 calls a second each member's apply loop used 0.55 to 0.67 of a core, as much as its call loop. Half of that was searching etcd's index, which keeps every key of the last minutes,
deleted or not. The loop also waits whenever something else holds the index or the database. Reading etcd 3.7.4 for those gave three causes that were ours.

| etcd | We did | Now |
|---|---|---|
| A range holds the index while it walks, past deleted keys, and to its end even with a limit. | Every archive listed the pending records at the leader, twice a second. | Prefixes are listed at followers. |
| The end of a lease deletes from the database, which forces a synced commit. | Each node took a lease every 5 s: 21 commits a second with 105 nodes. | One every 30 s, or every 1,000 keys. |
| A compaction reads every older key, live or not, and forces a synced commit for each thousand. | One every 10 s. With 600,000 registrations it would hardly have stopped. | One every 90 s; in a large store every 60 s, or when it has grown by half. |

Only the first can show in a run of 30 s. The other two come from the source and were not measured. The rarer leases broke a test, which had relied on their writes without our knowing: etcd counts pages as free only after later commits.

`bench/calls` at 2,000 a second, on 12 cores of a machine that other work kept at a load of 80 to 290, so that the runs compare badly. No call failed and no lease was lost in any:

| | Length | Set-up p50, p99 in ms |
|---|---|---|
| Before | 30 s | 414, 3,753; and 207, 1,864 |
| After | 20 s | 55, 214 |
| After, at a load of 150 to 200 | 30 s | 165, 2,409 |

Those runs show neither 2,000 a second for 30 s nor the changes' worth; [later ones](call-rate.md#holding-the-rate) show the first. On a quiet virtual machine with two cores for each node, 500 a second held for six minutes, through compactions, with a p99 of 183 ms and a store that stopped at about 550 MB.

## History that was never dropped

Each member remembered in memory which revision was five minutes old, so only a leader that had run that long ever compacted. Under a restart every few seconds none had. The store grew, a member reads all of it to start,
and after eleven minutes of random faults a kept disk took 4 s to vote and an empty one 11.6 s, until three of five were out at once. The checkpoint is now a key in the store, dated by the wall clock.
A clock that jumps only brings one compaction forward. History was cut to 90 s as well: with 10,000 calls of it, a member took 0.6 s to resume and 0.7 s to rejoin.

One checkpoint was too few. A compaction could only cut at the one before, so a crowded store held two whole periods: 1,900 MiB where it had been 1,300, and 1,400 for 800, in the test's model.
The key now holds a checkpoint for every 10 s, which restores those sizes at 60 compactions an hour for a large store, not 45. Writing it also gives an idle store the commits after which etcd counts pages as free.

## Tried and dropped

| Idea | Result |
|---|---|
| Commit the database every 10,000 changes, not 2,000 | `BenchmarkCalls` on 8 cores gave 3,575 and 3,344 calls a second, against 3,126 and 3,799. Claiming 700 calls took 41 and 45 ms, against 47 and 46. |
| Compress call values | They average 940 bytes, not the 2 KB that we had assumed, and are mostly ids, keys and addresses. Deflate leaves 550. That does not pay for a format that the last build cannot read. |

## The leader's link

A call cost the leader about 4.5 KB for each follower. By that arithmetic the loss of 8 servers in 100 with fixed addresses, where some 12,000 calls are saved twice, is about 125 MB from the leader.
Three things were done about it, none of which changes what is stored.

**The log is compressed on its way.** We had put this aside as needing a change to etcd's transport. It does not: a follower asks for the log over HTTP, Go's client offers gzip by itself, and the handler is ours to wrap.
So an older build reads it too. The saves of a lab run with 4,500 calls, flushed one by one and by eights:

| gzip | Size | µs for each save | By eights: size | µs |
|---|---|---|---|---|
| Go's, level 1 | 56% | 36 | 37% | 14 |
| Go's, level 2 | 34% | 29 | 30% | 16 |
| **klauspost's, level 2** | 35% | 12 | 32% | 6 |
| klauspost's, level 7 | 31% | 23 | 27% | 17 |

At 2,000 calls a second the streams' share of three members' CPU rose by about 2.6%, most of it at the leader. With five members at the growth size it took half a core of the leader.
Compressing only while the socket has a backlog would save that on a fast link. It was not built, since it needs a second mode for a small gain.

**A write is not copied while the leader works.** A request went to the next member after its patience, and to another after half as long again. For a write each copy goes through the same log, to every follower, and is refused only when it applies.
When 92 survivors each wait a second for one batch of claims, the timers give five copies of each. That is from the code, and was not measured. Halfway through the wait the client now polls the members,
and sends no copy if the leader that has the write says that it still leads in that term. A leader that is dead, or reported so, is passed over as soon as before.

**A follower that is behind gets few heartbeats.** After a partition of 10 s, one member was sent 346 MB in a second, for a store of 400 calls. Every linearizable read is a heartbeat. While the leader probes for the end of a follower's log,
it follows each answer with the same megabyte, and the probe that would end this waits behind those. Compression made it worse, by turning bytes into seconds of CPU. Dropping the repeated appends would have put the stream's encoder out of step with its decoder,
so the heartbeats are dropped, whose stream has no state. A member that is frozen through an election and 500 reads was sent 373 to 578 MB to catch up on one; `TestAMemberThatWasAwayIsNotFlooded` allows 166.

With the link out of the way (30 MB/s at the growth size), the limit there is the apply loop. Counting a tenant's and a trunk's calls is a fifth of it at the leader, since a count walks past every key that has ended since the last compaction.
We left that: a follower, which does not count, spent 17 s of 30 applying against the leader's 18, and we found no way to skip a count that keeps the limits exact.

## Memory

We blamed the directory. A node that held 600,000 phones and nothing else had 105 to 115 MB of anonymous memory, and 99 idle peers added about 12. Half of the directory's cost is the collector's room to grow,
which bytes that never change do not need. The node now leaves them out when it sets the collector's pace. Members get more room instead: with 150 MB alive they collected every 1.5 to 3 s, all at about the same time.

Four servers, each with the growth scenario's share of 6,000 phones and 800 calls and its whole directory of 600,000 phones, had 252 to 254 MB resident before and 202 to 204 MB after, in one run each on 8 cores with 1% of the audio.
So that directory does not explain 425 MB. [The lab's own](separate-machines.md#growth), with a number and settings for each phone, takes 163. The node that took the import peaked at 900 MB.

Keeping the chunks outside Go's heap would save the same, but lookups return slices of them, and nothing would keep a replaced chunk mapped while one is in use.

## An idle node

An idle server used 0.26 of a core on an 8-core virtual machine, and one that was also a member 0.41 to 0.46. We had suspected the members' greetings and polls. In a profile the greetings were 4%, the grantor 12%,
the kernel's gate 10%, the lease's holder 7%, and Go's scheduler, waking threads for them, 38%.
