# The first write after a lost leader

## Problem

With syncs of 2 s at two of three members and the leader's server lost, calls were silent for 6 to 8 s, and some hung up. Between sites 70 ms apart, fences committed up to 700 ms after the election.
Both had one cause: too many steps in a row. S is a sync and R a round trip.

| Step | Was | Is | How |
|---|---|---|---|
| The sync under way, and the group behind it | Up to 2 S | 0 | The root's Raft no longer runs in the loop that syncs. Votes have a file of their own. |
| The turn of a candidate that died with the leader, or whose log is behind | R each | 6 ms | All start at once, and give way to each other. |
| A pre-vote that came before its voter had forgotten the leader | A round of turns | 0 | The voter keeps the request. |
| The pre-vote | R | R | |
| The candidate's vote, and then the voters' | 2 S + R | S + R | They are synced side by side. |
| The new leader's empty entry | S + R | 0 | The first writes follow it without waiting for an answer, and share its sync. |
| Finding the new leader | Up to four writes' time | 0 | An urgent write goes to every member while there is no leader. |
| The server's ordinary batch, which was in flight | S + R | 0 | Urgent writes have their own guard. |
| An earlier fence of the same site | S + R | 4 ms | Urgent batches with different keys overlap. |
| The fence | S + R | S + R | |

`TestTheFirstWriteAfterALostLeaderTakesTwoSyncsAndThreeRoundTrips` holds the sum on a virtual clock.

## Options

| Option | Verdict |
|---|---|
| Answer votes before they are synced, and sync them with the first entries | One sync in all. Not built: a voter that restarts has then forgotten its promise, and can help the old leader to commit what the new one overwrites. The proof at a start covers one such disk, but a power cut makes them all so. |
| Hand leadership away from a slow disk | It exists, and cannot help: with a slow majority every commit needs a slow disk. |
| Several syncs of the log at once | Not built. etcd's log holds its lock through a sync, and a segment that is cut needs them in order. |
| Keep etcd's Raft, and hold back its messages until a background sync ends | Not built. That Raft counts the leader's own copy when the loop goes on, and hands out entries that are not on the disk. |
| **Give etcd a Raft with asynchronous storage** | Chosen. It takes reflection, as its clock did. Heartbeats and reads stop waiting for disks too. |
| Skip the pre-vote when grantors agree | It would save R. Not built: the pre-vote runs in the lease's second half, and it is what keeps false alarms harmless. |

The vote file needs level 2, since an older build would not read it after a rollback.

## Results

Four servers carry 300 calls, two of three members take 2 s for a sync, and the leader's server is lost (`scenarios/slow-disks.yaml`). The lab had 2 cores of a busy machine.

| Build | Fenced after, s | Worst silence, s | Calls lost |
|---|---|---|---|
| Before; one run | Not noted | 8.6 | 4 |
| With the changes to Raft alone; one run | 4.24 | 4.34 | 0 |
| With the client's too; three seeds | 4.22 to 4.26 | 4.41 to 4.47 | 0 |

The floor for a synced vote and a synced fence is 4 s. The rest is half a lease and the writer's lingering. The calls were claimed after 8.6 to 10.8 s.

## Mistakes

- We had counted one sync for the vote. etcd sends a candidate's requests only after its own sync, so it was two.
- A vote in its own file gains nothing by itself: the log then syncs the new term, and the first entries wait behind that. So the log's writer holds still during a vote.
- `status` first asked the members once how slow their disks were. A disk that had just turned slow then passed for one of 0.7 s, and the wait was too short. It now asks again before it gives up.
- etcd's stream readers start inside its constructor, and could have read the Raft while it was being replaced. They are held at their first line of log.

## A leader beside the survivors

In the lab the tie-breaker won the ledger after most losses of the leader's site. It is 10 ms nearer to that site, so it had an entry or two more, and a bare majority can elect only the longest log.
Each write then took 100 ms in place of 50, and all lists and claims crossed between sites, for the 2 s until it resigned. On separate machines the near member won in both runs, so it depends on how a site goes.

| Option | Verdict |
|---|---|
| Hand over at once after the election | Not built. Writes would stand still for three more round trips, in the middle of the takeover. |
| Read the lists from the nearest copy | Not built. The fence's answer could vouch for them, but the claims would still be slow. |
| **The longer log sends its tail with its pre-vote** | Chosen. It costs no round trip. |

The tail is an append that the lost leader could have sent, so Raft's rules are as they were. It needs level 5, since an older member would take its sender for the leader. The root's logs seldom differ, and it has no tail.

Without it the tie-breaker won three of four runs, whose last claims came after 610 to 699 ms. With it a near member won all 20, and [the claims came about 150 ms sooner](one-plan-for-a-site.md#what-each-change-gained).

**It first split the vote.** Two of those 20 elections were late, by 90 and 300 ms. A candidate that had caught up with its neighbour asked again, still without the tie-breaker's entries, and the tie-breaker then took itself for the better one.
`TestTheSurvivorsOfASiteNeverSplitTheirVotesWhateverTheirLogs` showed that in 2 of 100 seeds, and in none of 1,500 once a tail on its way counted. The two runs were not traced, so that cause is likely and not proven.

## Reads at a new leader

Raft begins no round of reads before a term's first commit, so lists came 50 to 120 ms after the fences that were sent with them. A read now also counts as confirmed by the commit of any entry that was made after it came.
The lab shows **no gain** with 700 calls, where the lists were there by the time that the servers were quiet either way. It leaves a round trip to spare for larger lists.

The root's links now skip [BBR's probe](ledger-window.md), as the ledger's do. On separate machines a new leader had sent four segments a round trip. In four pairs of small runs the fence came 86, 72, 71 and 81 ms after the report with that, and 164, 84, 71 and 83 without.
