# The store's timeouts follow what members measure

## Problem

Raft's election timeout was 1 to 2 s whatever a sync took, and a vote must be synced. With syncs of 2 s on three members and the leader killed, neither log answered in 40 s.
Members also campaigned 6 ms apart however far apart they were, so between sites all won their pre-votes and split the vote.

## What is measured

Each member times a synced write ten times a second, and each greeting. S is the sync of the slowest disk in the quickest majority. It is the least of three samples, unless the last one or the one under way took over 140 ms.
R is the round trip to the farthest voter that answers, as the least of five. A commit is C = R + 2S, since a sync may wait behind another.

| Wait | Was | Follows |
|---|---|---|
| A turn to campaign | 6 ms + 4S, at most 55 ms | 6 ms in the first round, since [rivals give way](store-first-write.md), and then 6 ms + R |
| A member's next campaign; a vacancy; the ledger's handover | 6 ms + 4S | An election, E = 6 ms + 3R + 4S |
| Raft's timeout, T | 1 s | Whole seconds, at least E + 0.5 s, up to 15 s |
| No campaign after a vote; a try at resigning; the check that a force has settled | 1 s | T |
| Leaving an election to Raft | 6 s | 6T |
| A silent leader | 140 ms | That and the round trip to it, on both its greetings and Raft's messages |
| The same, while any server's lease lapses | | 1.6 heartbeats, which is 80 ms unless Raft's clock is stretched |
| The log's writer, after a vote | | Until the winner's entries come, or for as long as the vote's sync took |
| Its lingering | | A twelfth of its last sync, if that took over 100 ms, up to 200 ms |
| A read by which `status` and `/v1/health` judge the majority | 1.5 s | That and four syncs of the slowest member, if a majority run |
| Joining, changing members, upkeep, comparing copies | 3 s | 3 s + 4C |
| The others' proof at a start | 0.2 to 3 s | That and 2C |
| A new disk's first leader | 10 s | That and 3E |
| The ledger following the root's leader | 2 s | That and 8C |
| A hung disk, in a removal | 1 s | That and two of its own syncs |
| A copy of a root write | Four measured writes, up to 2 s | The same, or at once when a new leader is known. At 2 s it no longer cancels the earlier copy. |
| A copy of an urgent write | The same, from 15 ms | 15 ms and two round trips without an answer to a poll; at once if the leader is suspected |
| A copy of a root read | 50 ms, or 15 ms if urgent | That, or four measured reads |
| A member that is late with a poll | | 50 ms and one and a half round trips to it |
| A silent connection to the ledger | 45 ms and its handshake | 45 ms and half its handshake, which is one and a half round trips; a whole handshake more through a follower |
| TCP's retransmission between nodes | A round trip and 200 ms | A round trip and 20 ms |

These stay fixed, since they wait for no disk and allow round trips of 300 ms: a peer counts as alive for 600 ms, a dial and a link's unacknowledged data get 1 s, a poll 1.5 s, a greeting 2 s, a request for a pre-vote 500 ms, a stuck connection 1 s, and a question to an archive 1 s.
These only pace work, and delay nothing if they are too short: a heartbeat (50 ms), a beat to a client (15 ms), a greeting (20 to 200 ms), a poll (50 or 500 ms), a redial (20 to 250 ms), and the next overlapping batch or round of reads (2 to 4 ms).
etcd's own limit of 7 s on a request stays too, so syncs of much over 2 s will fail the root's writes.

## Slowing etcd's clock

| Option | Verdict |
|---|---|
| A long fixed timeout, with our own campaigns and checks of the quorum | Not built. It also lengthens etcd's leases, handovers and retries, and Raft's timeout is the only safe campaign after a long replay. |
| Forged answers to heartbeats while a follower syncs | Not built. It keeps a leader, but a candidate still gives up before its votes come. |
| **Take over its ticker** | Chosen. The field is private, so it takes reflection, and every test of a member fails if etcd moves it. |

The ledger's heartbeats wait for no disk, so its clock slows only while there is no leader. Owning etcd's clock also lets a founding skip its first timeout of 1 to 2 s.

## Results

Four servers carry 300 calls, two of three members take 2 s for a sync, and a server is lost. Each figure is one run, on 3 cores of a machine at a load of 30 to 115.

| The lost server | Build | Worst silence, s | Calls lost | Other phones that reconnected |
|---|---|---|---|---|
| Is no member | fcf2955, whose leaders happened to stay | 4.1 | 0 | 176 |
| | Stretched clocks | 4.1 | 0 | 5 |
| | And etcd's database is not synced each second | 2.4 | 0 | 1 |
| Leads | The same | 14.3 | 81 | 33 |
| | And the ledger's pre-votes pass the disk | 7.5, 7.7, 13.5 | 16, 17, 72 | 15, 6, 108 |
| | And no stale sign breaks the turns off | 8.0, 8.0, 11.1, 11.2 | 26 to 61 | 13 to 23 |
| | And the ledger's leader stays during the takeover | 8.1, 8.1 | 34, 35 | 0, 2 |
| Leads, with syncs of 1.5 s | fcf2955 | 14.9 | 54 | 201 |
| | Stretched clocks, and the database | 5.9 | 0 | 0 |

The ledger's writer also lingers after a slow sync, so that a fence can share a new leader's first one. We did not measure that by itself. [Later work](store-first-write.md) brought the lost leader within P1.

With five members in three sites 70 ms apart, and the leader's site lost, the first survivor had a leader of the root after 214 to 317 ms with fcf2955, and 146 to 225 ms now (four runs each, alternately).
The fence was written after 946 to 988 ms, and at first still after 884 to 971, because a server that is no member left its write with the dead leader for four writes' time. Turning to the new leader made it 518 and 620 ms, in two runs that had other changes too.

## Mistakes

- We blamed elections of 10 s on a first candidate whose log was behind. The cause was a sign that a member had returned, left over from the start, which broke off any turn of over 140 ms.
- With one member dead, a quick follower kept giving up on its slow leader, and that leader resigned. Both compared it with "the others", who were no majority.
- etcd syncs its database twice each second, and applies nothing meanwhile. With slow disks that was four seconds in five.
