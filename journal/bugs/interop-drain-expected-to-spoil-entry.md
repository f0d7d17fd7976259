# A test still expected a drain to spoil an entry

**Fixed.** The fault was the test's.

**Who found it.** A model that repeated the menus' test for another reason.

**How it showed.** Both cases of `TestMenusAndVoicemailGoOnThroughFaults` that drain a server in a menu waited in vain to be asked again, while the right phone rang.

**Cause.** A drain now leaves an entry whole.

**Fix.** The first try simply expected the phone to ring. That failed 9 of 20 times on crowded cores, mostly because the drain outlasted the pause that ends an entry. So the caller now types on during the drain. Then 6 of 8 entries were whole, and 2 were asked for again. That is right if a packet is lost, or if the kill that follows comes before the old holder's last report. For a while the test took either outcome, and so would have passed if every drain asked again. It now kills the drained server only once extension 101 rings, and demands the whole entry.

**Test.** The same. `TestAPlannedMoveLeavesAnEntryWhole` moves the entry at each of its packets.
