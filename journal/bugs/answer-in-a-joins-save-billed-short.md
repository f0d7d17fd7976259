# A target that answered while its transfer was being saved was billed short

**Fixed.**

**Found by** a model that tested bills on slow disks, on real processes.

**How it showed.** Syncs took 1.5 s, and a phone transferred a call to a consultation that still rang. One target of eight was billed 1.5 or 3.5 s short, with no doubt.

**Cause.** A join moves a leg in memory at once, but the store names the call that took it only after the save. Until then the leg's messages went to the call that had given it away, which dropped them. A later copy of the 200 passed for the first.

**Fix.** A call that is being saved passes such a message straight to the other call of its join.

**Tests.** `TestAMessageFollowsItsLegWhileTheJoinIsBeingSaved` and `test/repro/bills-target-answering-in-slow-transfer-billed-short`. I gave up a story in the simulation, whose phones cannot name a ringing dialog in a REFER.
