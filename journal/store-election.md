# When the dead server led the store

## Problem

A takeover starts with a write. If the dead server led the store, that write waits for an election, and with calm timeouts that is over a second of silence.
Short timeouts are paid for all day, in elections that nothing called for.

## Options

`experiments/store-election/run` freezes the leader of real member processes under a light load, and times from then until an urgent write is done. *Reported* means that the
members are told of a lapsing lease 80 ms after the freeze, and the write is sent then; so 80 is the floor. Median (worst) of 20, in ms, on a shared 32-core machine whose load we could not hold steady:

| | Load | Reported, 3 members | Reported, 5 | Not reported, 3 | One member's false alarm deposes the leader |
|---|---|---|---|---|---|
| Raft's timeouts, 50/1000 ms | 86 to 190 | 1,704 (2,146) | 1,123 (1,458) | 1,637 (2,242) | |
| Raft's timeouts, 10/100 ms | 51 to 86 | 164 (190) | 117 (244) | 158 (211) | |
| `MsgTimeoutNow` | 164 to 190 | 219 (1,686) | 176 (1,091) | 239 (1,950) | 20 of 20 |
| **Forget the leader, then pre-vote** | 121 to 164 | 102 (172) | 153 (313) | 214 (269) | 0 of 20 |
| The same | 36 to 43 | **91 (96)** | **92 (118)** | 141 (184) | |

`MsgTimeoutNow` was the plan: a follower campaigns at once, past pre-vote. Any single member can then depose a healthy leader, and its worst cases are as bad as no help at all.
A candidate ignores that message, which is our reading of why: after a split vote nothing is left but the timeout.

So each member that sees the lease lapse sends itself `MsgForgetLeader`, which only frees its vote, and then `MsgHup`, which starts a pre-vote. That can be repeated as often as we like, wins only
when a majority have forgotten the leader, and changes no term when it loses. Grantors raise the alarm at half a lease, so the election, about 5 ms, is over before the fence is due.

A leader that carries no calls (separate members) avoids the problem, and is supported, but costs three machines. Its own death then silences nobody and stalls writes for the "not reported" time.
Short timeouts match us on that case alone. We did not measure how many needless elections they cause.

## What went wrong

**Five members, one second.** The lab showed a new leader within 65 ms and then no write for a second. Members took turns 3 ms apart, and an election takes about 5. A member that had just voted
could campaign for the next term and depose the winner. Raft tells followers nothing when their leader steps down, so they refused to vote until their timeout, while the "leader" answered every greeting.
The benchmark had only three members; with five it showed the same (worst of 60: 1,472 ms). Now a turn outlasts an election, and a leader that says that it does not lead is forgotten (worst of 140: 207 ms).

**Alarms under starvation.** With the race detector on a machine at a load of 200, four tests timed out while followers kept giving up on leaders that were merely slow. A member now ignores time in which it did not run
itself, and each false alarm doubles its patience for a while. The same tests then passed at a load of 50 to 90; we did not get 200 again.

**A slow disk cannot hand over.** With 500 ms syncs, the leader took 1.5 s to be sure of it and 1.3 s more to transfer, and calls took 2.8 s to set up. Followers now replace a leader that reports one write stuck for 250 ms.
Resigning is kept for a disk that is only somewhat slow, and only after 2 s, since members that shared a busy disk passed the leadership back and forth.

**When every disk is slow.** A vote waits for two syncs in a row, and the next campaign came sooner and undid it. With 150 ms syncs on three members, the first write after the leader was killed took 1.8 to 7.3 s in five tries.
Campaigns are now as far apart as an election takes on the quickest majority's disks: 1.1 to 1.4 s. A leader also resigned to one quick follower although each commit still needed a slow one; it now compares itself with a majority.

**A partition lasted up to twice as long as the cut.** The audit saw a member vote 5.8 s after a cut of 7.4 s had healed, while `members list` called it a follower; a second fault in that time cost 1.3 s of silence.
We suspected etcd's 5 s read timeout. In 3.7.4 that timeout is not applied at all to the side that reads a stream (it is set on `Dial`, which `DialContext` overrides), so the reader waits for TCP's next retransmission.
The reader is out of our reach, but the writer is our listener. It now resets a connection that has backed off three times when that member next answers a greeting.
We also kept open, for that reset, a connection whose write had timed out. That was needless and was taken out: etcd then sends single HTTP requests, which work at once.

| Cut, s | Votes after, before | Now |
|---|---|---|
| 3.5 | 3.0 to 3.2 s | 0.04 to 0.05 s |
| 7.4 | 5.9 s | 0.6 s |
| 14 | not run | 0.02 to 0.04 s |

Those are three runs each, on loopback. A machine that lost power has no connection to reset, so its peers' readers wait for TCP's keep-alive, up to 30 s. By etcd's source, its messages go as single HTTP requests meanwhile.
