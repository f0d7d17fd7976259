# On slow disks, the only busy server refused calls that the ledger would have taken

**Found by** a model that tried to break [the ration](stress-many-servers-overfill-a-slow-ledger.md), and had written none of it. No release had the bug.

**How it showed.** One of 16 servers was offered 18 calls a second while syncs took 0.7 s. It refused 143 of 450.

**Cause.** Any set-up of 1.2 s counted as a queue at the ledger, though here it was only the disks' delay.

**Fix.** A ration begins only when slow set-ups grow by half, and to 2.4 s, or reach 3.5 s. The script has no refusal.

**Test.** `TestTheOnlyBusyServerIsNotRationedForSlowDisks`.
