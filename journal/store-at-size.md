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

So **2,000 a second for 30 s is still not shown**, and neither is the changes' worth. On a quiet virtual machine with two cores for each node, 500 a second held for six minutes, through compactions, with a p99 of 183 ms and a store that stopped at about 550 MB.
Set-up p99 at 50 a second was 18 and 22 ms. A lone write takes 3 ms even on that quiet machine, and set-up waits for two and a read.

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
| Compress the leader's streams | The same values as one stream shrink to 44%. It would cost the leader that work for each follower, and help only on a slow link. Not built. |

A call costs the leader about 4.5 KB for each follower. By that arithmetic the loss of 8 servers in 100 with fixed addresses, where some 12,000 calls are saved twice, is about 125 MB from the leader.
That is seconds on a link of a few hundred Mbit/s, so members of a large cluster need a fast one.

## Memory

We blamed the directory. A node that held 600,000 phones and nothing else had 105 to 115 MB of anonymous memory, and 99 idle peers added about 12. Half of the directory's cost is the collector's room to grow,
which bytes that never change do not need. The node now leaves them out when it sets the collector's pace. Members get more room instead: with 150 MB alive they collected every 1.5 to 3 s, all at about the same time.

Four servers, each with the growth scenario's share of 6,000 phones and 800 calls and its whole directory of 600,000 phones, had 252 to 254 MB resident before and 202 to 204 MB after, in one run each on 8 cores with 1% of the audio.
So that directory does not explain 425 MB. [The lab's own](separate-machines.md#growth), with a number and settings for each phone, takes 163. The node that took the import peaked at 900 MB.

Keeping the chunks outside Go's heap would save the same, but lookups return slices of them, and nothing would keep a replaced chunk mapped while one is in use.

## An idle node

An idle server used 0.26 of a core on an 8-core virtual machine, and one that was also a member 0.41 to 0.46. We had suspected the members' greetings and polls. In a profile the greetings were 4%, the grantor 12%,
the kernel's gate 10%, the lease's holder 7%, and Go's scheduler, waking threads for them, 38%.
