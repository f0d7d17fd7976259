# A menu took a number whose first digit was lost just after a drain

**Fixed.**

**How it showed.** A link lost about a second of packets after a drain, and with them the first key of 2301. Extension 301 rang.

**Cause.** The doubt on keys was [counted from the move](keys-suspect-for-four-seconds-after-a-move.md). The anchor left out any mark of a loss that followed one which the call had not yet acknowledged, so the move's mark stood for a loss that ended a second later.
A slow save had the same effect on any two losses, with no drain.

**Fix.** A mark is left out only if the one before it has not been reported yet, and the call dates each mark by its first report.
The test found a second way. A phone that suppresses silence begins with a marked packet, in which the new holder sees no loss. The call now keeps the old holder's last packet until it learns of the new one's first, however late that is.

**Cost.** A bad line causes a report for each burst of lost packets, where it caused one for each save.

**Test.** `TestAKeyIsSuspectForThreeSecondsAfterALossThatFollowsAMove`. [The script](../../test/repro/office-drain-accepts-number-without-first-digit) has the steps.
