# The loss of a holder together with its backup reset its phones' connections

**Found by** the lab: `random-faults` failed on seeds 108538 and 20920, where phones that are slow to reconnect could not be rung.

**How it showed.** Two servers were killed at once, and one was the backup of the other's address. That address's TCP and TLS connections were reset.
The same happened if the heir was cut off from a live backup, and if both servers were only fenced, as after a pause or an outage of the store.

**Cause.** A connection's keys and offsets were in the memory of two incarnations, and ended with them.

**Fix.** An address has three backups, and a message waits for all of them. The marks belong to the node, which answers an heir while it is fenced, and after it has rejoined. That includes the last holder's own.
A holder therefore goes on without a fenced backup only once the store has stopped naming it.

Replicas can differ in marks that were not confirmed, and an heir sends the bytes that those hold. If it then died and the next heir took an older replica, one TLS record number would protect two texts.
So an heir asks every keeper for the number of its last change, and takes the oldest. If a backup does not answer, the heir strikes it from the store's entry first. After one crash all answer, and adoption needs no more writes than before.

**What was not built.** An heir could instead hold back what it resends until its own marks are confirmed. But the kernel repeats a long backlog by itself, and drops the phone's segments until the heir has sent what they acknowledge.
A copy on every server would make each message wait for the slowest of the cluster.

**Test.** `internal/sip/marks/losses_test.go`. Its first four tests failed with an heir that asks one backup, and `TestNoHeirGetsAnOlderMarkThanTheLastOneDid` failed without either half of the rule above. The script is `test/repro/phones-holder-and-backup-lost`.
`TestAFencedBackupIsNeitherWaitedForNorAsked` required the old rule, and gave way to `TestAFencedBackupIsWaitedForUntilNoHeirCanAskIt`.

`random-faults` was run cut down to 5 servers and 1,000 phones on 3 cores, with 35 faults of seed 5101. Before, 73 registrations were unreachable and 2 calls lost. Afterwards no connection was reset, and neither happened. The two seeds above need 8 cores, and were not run again.

**Cost.** Adoption takes two more TLS handshakes for each address. Three times the traffic and memory for marks, and each message to a phone on TCP or TLS waits for the slowest of three servers. With two sites, one of them is nearly always at the other site.
A server's crash or stall holds up such messages at three times as many addresses, and a crash adds one write to the store to that wait. An heir waits up to 1 s for fenced servers before it resets connections.
The store's entry has one more field. While a server of c33e5c9 runs, an address has one backup, since that release would not compare replicas.
