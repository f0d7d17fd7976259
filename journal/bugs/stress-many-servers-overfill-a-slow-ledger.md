# Many servers admitted more calls than a slow ledger took

**Open.** The fix holds in a model, but the script has not passed.

**Found by** a model that tested the system at its limits, and had written none of the code.

**How it showed.** 24 servers were offered 420 calls a second while the members' syncs took 600 ms. A typical set-up took 3.7 to 4.4 s, and 40 to 80% of the refusals took over 3 s. Four servers had 1.5 s, and no slow refusal.

**Cause.** Each server let at least 64 calls be in set-up, so the cluster's queue at the ledger grew with its servers. No server's own window was ever full, so none saw an overload.

**Fix.** Once slow set-ups have grown by half, and to 2.4 s, a server has a ration as well as its window. It cuts that for each round of over 1.2 s, and adds one for each other. The cluster keeps 256 at least, and each server 4.
A server whose ration keeps calls waiting is overloaded, and so refuses at once. The ration goes when set-ups are quick again.

**Options that were not built.** Comparing with the quickest set-up, as the window does, fails here: when all servers queue at one ledger, the quickest creeps up with the rest.

**Cost.** If rationing begins on disks so slow that every save takes over 1.2 s, the whole cluster sets up 256 calls at a time, shared evenly between its servers, until the disks recover.

**The script** needs ten cores, and had six of a busy machine. Each row is one run, judged from 15 to 32 s after the disks slowed. It passes with a set-up of under 2.5 s.

| The ration begins at | Answered a second | Set-up | Hang-up | Refusals that took over 3 s |
|---|---|---|---|---|
| 1.2 s, which [refused calls needlessly](stress-ration-refuses-busy-server-on-slow-disks.md) | 120 | 2.8 s | 1.8 s | 3% |
| The same, with all cores shared with other tests | 142 | 4.5 s | 2.8 s | 4% |
| 2.4 s for 2 s, with cuts of a quarter | 135 | 4.7 s | 5.0 s | 27% |
| 2.4 s for 1 s, with cuts in proportion, as now | 99 | 5.1 s | 2.1 s | 9% |

In the last run set-ups took up to 4.3 s before the disks slowed, so the cores were a limit too. From 33 s after, a typical one took 1.4 to 1.9 s, and 1 of 2,424 refusals took over 1 s.
The next step is a run with room, and a look at why the first backlog lasts 25 s.

**Test.** `TestManyServersAdmitWhatTheirLedgerTakes`, with 4, 24 and 100 servers.
