# Campaigns undid elections that waited for a slow disk

**Found by** the audit, as A69: the root had a leader in 0.18 s, and the ledger in 2.5 s. That run was not repeated, but this cause gives the same picture.

**How it showed.** Three members ran as processes on a file system that slowed the syncs of one log's files only, so the disk's pulse stayed quick. The leader was killed, and the time to the next confirmed write was measured.

| Log and sync | Before | After |
|---|---|---|
| Ledger, 100 ms | 1.1 to 1.8 s | 0.44 to 0.45 s |
| Ledger, 250 ms | 4.7 to 8.3 s | 0.88 to 0.90 s |
| Ledger, 400 ms | None in 40 s | 1.33 to 1.34 s |
| Root, 100 ms | 1.4 and 2.2 s | 1.4 and 1.8 s |
| Root, 250 ms | None in 40 s | 2.7 and 2.9 s |
| Root, 400 ms | Not tried | 3.8 s |

**Cause.** Members campaign in turns whose length comes from the pulse, grows to 0.5 s and then starts short again. A vote must be synced. A campaign that came before that began another term, and it also reset Raft's own timeout.

**Fix.** A member of the ledger does not campaign for a second after it has voted, unless it hears that the votes are split. etcd does not show its vote, so in both logs a majority that has had all its turns leaves the next 6 s to Raft's timeouts.

**Tests.** `TestACampaignUndoesNoElectionThatWaitsForADisk` and `TestTurnsThatElectNobodyLeaveTimeForASlowElection`.

**Cost.** If a candidate dies between the vote and its first message, the ledger's next election comes up to a second later.
