# Many servers admitted more calls than a slow ledger took

**Open.** The fix holds in a model. A smaller copy of the script has passed two runs of three, and the script itself none.

**Found by** a model that tested the system at its limits, and had written none of the code.

**How it showed.** 24 servers were offered 420 calls a second while the members' syncs took 600 ms. A typical set-up took 3.7 to 4.4 s, and 40 to 80% of the refusals took over 3 s. Four servers had 1.5 s, and no slow refusal.

**Cause.** Each server let at least 64 calls be in set-up, so the cluster's queue at the ledger grew with its servers. No server's own window was ever full, so none saw an overload.

**Fix.** A server has a ration as well as its window. It begins when the ledger's leader says that batches have waited for room for half a second, or else when slow set-ups have grown by half, and to 2.4 s.
Once for each set-up's time the server cuts it, while that queue is over 0.2 s, or adds one. The cluster keeps 256 at least, and each server 4.
A server whose ration keeps calls waiting is overloaded, and so refuses at once. The ration goes when set-ups are quick again.

**Options that were not built.** Comparing with the quickest set-up, as the window does, fails here: when all servers queue at one ledger, the quickest creeps up with the rest.

**Cost.** If something other than calls keeps the ledger behind, the whole cluster sets up 256 calls at a time, shared evenly between its servers.

**The script** needs ten cores, and had six of a busy machine. Each row is one run, judged from 15 to 32 s after the disks slowed. It passes with a set-up of under 2.5 s.

| The ration begins at | Answered a second | Set-up | Hang-up | Refusals that took over 3 s |
|---|---|---|---|---|
| 1.2 s, which [refused calls needlessly](stress-ration-refuses-busy-server-on-slow-disks.md) | 120 | 2.8 s | 1.8 s | 3% |
| The same, with all cores shared with other tests | 142 | 4.5 s | 2.8 s | 4% |
| 2.4 s for 2 s, with cuts of a quarter | 135 | 4.7 s | 5.0 s | 27% |
| 2.4 s for 1 s, with cuts in proportion | 99 | 5.1 s | 2.1 s | 9% |
| The leader's word, as now, on eleven cores of a machine at a load of over 100 | 203 | 4.0 s | 5.3 s | 8% |

In the last two runs set-ups took over 3 s before the disks slowed, so the cores were a limit too. The next step is still a run with room.

**A smaller copy** fits five cores: 8 servers, 194 calls a second, and builds whose least window is 256 KiB. Each row is one run. It showed why the first backlog lasted: slowness tells of a queue seconds late, and the calls admitted by then still have most of their saves to make.

| The ration follows | Answered a second | Set-up: typical, worst | Refusals that took over 3 s, in the whole run |
|---|---|---|---|
| Slow set-ups | 87 | 2.8 s, 7.9 s | 140 |
| The leader's word alone | 117 | 1.9 s, 4.6 s | 0 |
| Both, as now, on a busier machine | 88 | 2.4 s, 7.4 s | 0 |
| The same again, which fails | 104 | 2.5 s, 5.6 s | 0 |

Refusals are now quick, but set-ups are at the limit. Our reading is that the least ration binds: 256 calls at 100 a second take 2.5 s. A lower one was not tried.

**A wrong turn.** The leader's word at first replaced slowness altogether. A queue elsewhere, such as at a busy trunk's server, then grew to 3.7 s in the model. A model that checked the changed tests found that, and both now count.

**Test.** `TestManyServersAdmitWhatTheirLedgerTakes`, with 4, 24 and 100 servers, and `TestManyServersAdmitWhatTheyCanSetUpThoughNobodyTellsThem`.
