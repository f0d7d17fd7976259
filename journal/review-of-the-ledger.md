# A review of the fence and the ledger's log

A model that had written none of it read `ledger`, `server/takeover`, `server/callstore`, the heirs that a fence names, `cluster/lease`, `cluster/warden`, the move
from format 1, and the voter and disk of `store/replica`. It held the last two against `doc.go` and `raft.go` of go.etcd.io/raft 3.7.0, and `wal.go` of etcd 3.7.4.
It also read the rules for a starting member, which both logs share, but not the early elections or the wire format.

## One fault

**A lone member could answer a read from before a batch that it had confirmed.** Raft makes a new leader's reads wait until an entry of its own term has committed, but it skips that
for a single voter. The commit index is not synced, so after a crash it lies before the last batches. For the length of one sync after the restart, a read missed them. That affects a cluster
of one member, and one that was forced to go on alone. The voter now waits by itself. `reads_test.go` takes the writer's turns by hand, and failed before the change.

## What held

| Question | Why |
|---|---|
| Is anything answered before it is on disk? | Answers go after the group's sync. Entries are applied only once they are stable here. |
| Can a snapshot be marked without its file, or before its commit index? | The file and its folder are synced first. The commit index is queued before the entries are applied. A leader's snapshot is stepped alone, so its state never points past it. |
| Can a change of members pass a snapshot? | Both reach Raft under one lock, in the log's order. |
| Can a server's batches apply out of order, or twice? | A connection serves one term, and the next begins with the oldest that is unanswered. The counter refuses copies, and a gap fences the writer. |
| Is a call reopened or claimed too early? | A sweep needs the root's fence in the view, the grantors' word and the ledger's answer. The ledger refuses a claim by itself too. |
| Can an early list be stale? | Every change to a server's calls moves its last change, the claim of an offered call included. |
| Can two servers hold one epoch of an address? | A named heir counts only against the stored holder and epoch. Everyone else sees that epoch as used, and writes a higher one conditionally. |
| Can a restarted warden or grantor shorten a wait? | A grantor assumes the longest lease, whatever length was in use, and begins with the newest view. A surrender follows the bar in the kernel. |
| Can the move from format 1 lose a key? | Nothing is deleted until the ledger is open, and only a member that has imported everything opens it. |

## Left as it is

- Raft's documentation wants all of a message's writes durable before its answers go. A write that changes only the commit index is not synced, as in etcd, except after a change of members.
  The fault above was the only consequence found.
- An heir announces an address when the holder is reported, which is before the fence. It serves nothing until the holder is quiet. If no fence follows, the address is drawn away until its holder
  announces it again, or the heir's route is withdrawn.
- If a forced member's root has gone back further than its ledger, the ledger may hold calls of an incarnation that the root never knew. No takeover lists those until a later server
  gets that number and is fenced. This follows from reading, and was not tried.
