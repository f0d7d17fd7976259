# After a force with full archives, a returning member's last records are not merged back

**Open.**

**Found by** a model that tested the fixes of the store and had written none of them.

**How it shows.** The archives are full, and 55,000 records wait in every ledger. Two members have 100 more, and the third is forced. When the two return, they try for a minute and then set their ledgers aside. None of the 100 is listed, and only the log says so.

**Cause.** Read, and not traced. `Archive.Rescue` submits all that waited, oldest first, so copies of what the forced member has fill its allowance of 32 MiB.

**What was tried.** No fix, since it was found too late to test one. The rescue should submit only what follows the point at which the two histories part.

**Test.** `test/repro/store-rescue-crowded-out-by-copies`.
