# With slow disks, the loss of a server makes a phone or two of other servers reconnect

**Open.**

**How it shows.** Two of three members take 2 s for each sync, and a server is lost. In about one run in four, one of 2,000 phones reconnects though its server is healthy, 17 to 20 s after the loss. It used to be over 100 in every run.

**Cause.** Not found. No server logs a reset. [What was tried](far-backups.md#slow-disks) removed the waits for a read and for a second write.

**Test.** `BYSTANDERS=1 test/repro/gray-slow-disks-stall-takeover`.
