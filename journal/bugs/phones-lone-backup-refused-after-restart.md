# A lone backup is distrusted if a member restarts in the outage

**Open, and it has no fix that keeps the other promises. Found by** the model that fixed [the case of a member that is only away](phones-lone-backup-refused-after-outage.md).

**How it shows.** Two servers and a third member. The member is down for 5 s, and one server is killed meanwhile. Its phones on TCP lose their connections, and ring only once they have connected again.

**Why.** Take a second run, in which the member's disk takes no write and the survivor is cut off for those 5 s. The holder goes on without it, so that [its phones can call for help](calls-emergency-over-tcp-waits-for-lost-backup.md). Then the holder dies, and the member restarts.
The survivor and the member know the same in both runs. In the second the marks are old, and using them would repeat TLS record numbers. So they cannot be used in the first, unless an emergency call waits for a disk.

**Test.** `test/repro/phones-lone-backup-refused-after-restart`, which is expected to fail.
