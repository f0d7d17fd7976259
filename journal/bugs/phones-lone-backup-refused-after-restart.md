# A lone backup is distrusted if a member restarts in the outage

**Open. Found by** the model that fixed [the case of a member that is only away](phones-lone-backup-refused-after-outage.md).

**How it shows.** Two servers and a third member. The member is down for 5 s, and one server is killed meanwhile. Its phones on TCP lose their connections, and ring only once they have connected again.

**The argument that it has no fix.** Take a second run, in which the member's disk takes no write and the survivor is cut off for those 5 s. The holder goes on without it, so that [its phones can call for help](calls-emergency-over-tcp-waits-for-lost-backup.md). Then the holder dies, and the member restarts.
The survivor and the member know the same in both runs. In the second the marks are old, and using them would repeat TLS record numbers. So they cannot be used in the first, unless an emergency call waits for a disk.

**Why it is a bug, and no limit.** A model that had not written this argument checked it. It holds for a connection on TLS when the member's whole machine restarts, but the script shows neither.

- The script kills only the member's process. Its kernel runs on, and could keep a note of each report in shared memory, which needs no disk. With the boot's id, that note would tell the two runs apart.
- The script's phone is on plain TCP, which has no record numbers to repeat. The argument also leaves out what the phone knows: its ACK shows whether it has had more than the marks say. That is too little for TLS, where a record that was lost on the way has still used its number.

Neither way has been tried. The release c6a36477 never went on without such a backup, so this is a cost of the fix for emergency calls.

**Test.** `test/repro/phones-lone-backup-refused-after-restart`, which is expected to fail.
