# After a force with full archives, a returning member's last records are not merged back

**Found by** a model that tested the fixes of the store and had written none of them.

**How it shows.** The archives are full, and 55,000 records wait in every ledger. Two members have 100 more, and the third is forced. When the two return, they try for a minute and then set their ledgers aside. None of the 100 is listed, and only the log says so.

**Cause.** The member submitted all that waited, oldest first, and gave up after a minute. The ledger takes no such records while 32 MiB wait in it.

**Fix.** The merge starts at the last serial that the two histories share. That alone looked enough, and is not: a ledger that already holds 32 MiB refuses even one record.
So the old ledger now goes to `store/unmerged/`, and leaves it only when the merge has ended. A removal of the member is refused until then.

**Considered and left.** Keeping the member from voting until the merge has ended can block for good, since a full archive's ledger drains only once members with room vote.

**Test.** `TestAMergeOutlastsAFullLedgerAndARestart`. The script is `test/repro/store-rescue-crowded-out-by-copies`.

**Cost.** The old ledger is in memory beside the new one during the merge.
