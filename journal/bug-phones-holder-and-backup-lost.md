# The loss of a holder together with its backup resets its phones' connections

**Open.** The brief promises reach through any single crash, and this takes two.

**Found by** the lab: `random-faults` fails on seeds 108538 and 20920, where phones that are slow to reconnect cannot be rung.

**How it shows.** Two servers are killed at once, and one was the backup of the other's address. That address's TCP and TLS connections are reset. Calls keep their audio, and a phone rings again once it has reconnected.

The same happens, after a wait of 3 s, if the backup lives but the heir is cut off from it. An heir asks for marks directly, and never by way of a third server. The lab showed that when [the wrong server was replaced](bug-second-fault-replaces-healthy-server.md).

**Cause.** A connection's TLS keys and offsets are in the memory of two servers. They are kept off every disk on purpose, so with both gone nobody can go on.

**What was considered.** Nothing was built. With *k* backups, the loss of *k* + 1 servers does the same, and the scenario freezes three at once. So only a copy on every server makes it pass for certain.
Each message to a phone would then wait for the slowest server of the cluster. Several copies also [bring a hazard](merged-lab-runs.md#what-is-left) of using a TLS record number twice, unless an heir holds back what it resends until its own copies are named.

**Test.** `test/repro/phones-holder-and-backup-lost`.
