# What limits the rate once calls are in the ledger

[The figures and the method](past-runs.md#calls-a-second-on-separate-machines) are in the manual. These are the bottlenecks in the order in which we met them. Unless it says otherwise, each figure is from one run
on virtual machines whose speeds differ and change, so small differences mean nothing.

## The busy trunk's server

A trunk's signalling left from one address, so one server passed on 28% of all calls: seven messages each, on its one loop. In a profile at about 6,000 calls a second that loop was 74% busy, and about 270 µs of it
went on each such call. The roofline is then about 13,000 calls a second for a loop that does nothing else. With an 8-core server in that place, 7,000 a second already drew 503s, though the 2-core servers were near their own limit then.

Nothing in a carrier that lists all our addresses needs that hop. `address: any` lets a call leave from its owner. It is not the default, since a carrier that lists one address would refuse the others.

| Calls a second, with builds some minutes apart | Pinned | `any` |
|---|---|---|
| 3 servers of 2 cores, highest sustained | 600; 800 failed | 800; 900 failed |
| 24 servers at 4,000, set-up p50; p99 in ms | 76; 253, with a 25th of 8 cores for the trunk and five members | 59; 279, with three members |

A pinned trunk is still bound by that loop. Passing its messages on from the readers' goroutines would lift it.

## A member that fell behind stayed behind

Within 90 s at 13,000 a second, two of four followers were applying half as fast as the log grew. Entries that a majority already has went through the pacer that protects the leader's link. On a link with jitter its bursts
never grow past 64 KB, which gave about 10 MB a second while the log grew by 20. So one stall was for good, and every commit then needed all three other members.

A follower that is behind may now be sent 1.5 times the log's growth without the pacer. A follower that keeps up costs the link 1 already. In the next run all five stayed together through two losses of power.
Snapshots still go through the pacer alone.

## The archive

| Rows | CPU for a record | A member's disk writes |
|---|---|---|
| About 100,000 | 25 µs | |
| 1.5 million | 46 µs | 85 to 160 MB a second |

Ids are random, so once their index is larger than a transaction has rows, each record costs a page of it: 4 KB read, 4 KB to the journal and 4 KB at the checkpoint, for a row of 560 bytes. The roofline is the row and its
journal copy, 15 MB a second. So **a record still costs more as the archive grows**, up to that one page.

| Option | Verdict |
|---|---|
| Pebble, which writes in order | Not built. It links C wherever cgo is on. |
| An index of ids that is merged in large sorted runs | The right cure, and not built. The old index can be dropped only by rewriting every archive. |
| **Insert in order of id, and let a transaction grow with the backlog** | Chosen. Each page is written once for all the records that share it, so an archive that falls behind gets quicker. |

With up to 65,000 rows in a transaction, three of five archives had all 7.7 million records a minute after the long run. The two others had fallen behind the log. Copying from their peers, 4,096 rows to a transaction,
they did not catch up. Both limits are now 262,000, with a larger cache. We measured those three changes only together, and only to 1.3 million rows. 20,000 records a second is not shown.

## What is left

At 13,000 a second the leader used 2.9 cores and its tunnel 1.5, and a follower 1.4 to 1.8. No member was full. But a batch took 28 ms to commit, where two round trips and a sync are 5.5, and a set-up waits for
two commits and a read. That is most of the p99, and since a server bounds the set-ups that it has under way, it is also where the 503s come from. We did not find where the time goes. We suspect the leader's tunnel, which carries
80 MB a second to the followers.

The rate follows the leader's machine. While its host took at most 0.3 of a core from it, 13,000 a second drew no 503. In four later runs it took 0.9 to 1.6, and 13 to 27% were refused. Those runs also had a later build,
and we could not run the two side by side.

We tried fewer batches, by letting a server wait 8 ms and not 2 before a second one follows the first. On separate machines 23 and 25% were refused at 13,000, against 27. On one machine the members used 2,543, 2,314
and 2,362 µs a call, against 2,423, 2,564 and 2,508 in alternate runs. That is within the noise, so the wait stays at 2.

A server used 1.3 cores for 400 calls a second, and its tunnel 0.9. A 2-core server is full at about 270 a second there.

## The members' CPU at 1,000 a second

| On one machine, µs for each call, all three members | |
|---|---|
| The grantors' processes, at a lease of 30 ms | 720 |
| System calls | 540 |
| Go's scheduler | 240 |
| Applying | 230 |
| Archives | 95 |
| All else: TLS, Raft, compression, the root | 620 |
| In all | 2,450 |

The leader has half of what the nodes' own processes use. Almost all of it is for each batch and not for each call, so it falls as the rate rises: five members used 0.7 ms a call at 13,000 a second.
