# Many servers admitted more calls than a slow ledger took

**Found by** a model that tested the system at its limits, and had written none of the code.

**How it showed.** 24 servers were offered 420 calls a second while the members' syncs took 600 ms. A typical set-up took 3.7 to 4.4 s, and 40 to 80% of the refusals took over 3 s. Four servers had 1.5 s, and no slow refusal.

**Cause.** Each server let at least 64 calls be in set-up, so the cluster's queue at the ledger grew with its servers. No server's own window was ever full, so none saw an overload.

**Fix.** Once set-ups have taken 1.2 s for 3 s on end, a server has a ration as well as its window. It cuts that by a quarter for each slow round, and adds one for each other. The cluster keeps 256 at least, and each server 4.
A server whose ration keeps calls waiting is overloaded, and so refuses at once. The ration goes when set-ups are quick again.

**Options that were not built.** Comparing with the quickest set-up, as the window does, fails here: when all servers queue at one ledger, the quickest creeps up with the rest.

**Cost.** On disks so slow that every save takes over 1.2 s, the whole cluster sets up 256 calls at a time, shared evenly between its servers.

**Test.** `TestManyServersAdmitWhatTheirLedgerTakes`, with 4, 24 and 100 servers.
