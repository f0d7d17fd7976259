# Bills were wrong when faults followed one another closely

**Found by** seeds of the simulation that no fix had seen, and then by [a stricter judge](sim-excuses.md).

**How it showed.** About one usual seed in 20,000 had a bill 1 to 2 s too long. With the stricter judge, one in 120 had a callee's leg that was short by a whole outage.

**The rule.** The presumption that an end is there ends at the *first* fault that came between it and the cluster, whoever knows of that. A message is as old as the first copy that any surviving server had.
Before, an heir knew only of its predecessor's loss, and only a BYE kept its time.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 2209270, 20025426, 20212408 | The end's address had lain with a lost server, and the owner was lost before it had saved that. | Each survivor keeps the last losses, and an address's entry has the time of its own. An heir tells each call of those that it has not saved. | `TestHeirKnowsOfTheFaultThatStruckAnEndBeforeItsOwnerWasLost` |
| 2210362 | A server wrote a heartbeat as it woke, a second after its last renewal. | The renewal dates such a loss. | `TestAHeartbeatFromAfterTheLeaseDoesNotDateALoss` |
| 21020673 | A server had two fixed addresses. The event for one made an end leave the other, with no date for its loss. | That event dates both. | The seed, in `TestSeedsThatOnceFailed` |
| A wrong guess at that seed | A heartbeat on waking hid a stall in which the lease had held, and a BYE died unread. | The heartbeat on waking gives the stall's start, and another follows in 0.2 s. | `TestHolderThatDiesAsItWakesIsTakenToHaveStoppedWhenItStalled` |
| 9718318 | Two copies of a BYE were read together after a freeze. The third came 0.5 s later by chance, which passed for proof that they were fresh. | Only the next copy counts. | A row of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere` |
| Harsh 9703789 | Audio that had stopped for a hold counted as an unexplained stop once the end had resumed. | A stop in a hold is explained. | Another row |
| Harsh 22032882 | A report came just before a planned move, and passed for the new holder's. The end then seemed to talk for 5 s more. | The new holder's report that it has heard nothing goes back to that move. | Another row |
| Drains 8901404 | A 481 overtook the second copy of a BYE, which then counted for nothing. | It is the second copy or the third, so the end is billed until 1 s before it. | Another row |
| Drains 749 | The answer to a probe came after a handover, and the new owner knew of no probe. | The last request is stored. | Another row |
| Drains 1804 | A BYE waited behind a blocked link, and was lost when its holder was replaced for that. | The fault dates from the block. | `TestEndWhoseHolderIsReplacedForABlockedLinkIsNotBilledUntilThen` |
| 182, and many more | A callee was billed from the step that took its 200. | From the arrival of its first copy. | `TestCalleeThatAnswersInAnOutageIsBilledFromItsFirst200` |
| Harsh 840, 20200155 | A message that was kept for replay aged in a freeze, or came just before a stretched lease's end, and was not replayed. | Nothing ages while the server stands still, and replay goes back to when it stopped. | `TestAMessageDoesNotAgeWhileItsServerStandsStill` |
| 20115306 | The caller's ACK waited 250 ms for its save, and the owner was lost. | The first sign of a caller is saved at once. | `TestCallerWhoseAckCameJustBeforeAPowerCutIsBilledFromThen` |
| Six seeds of drains | For 4.5 s after any move of an address, every BYE counted as a late copy. | The giver says when it stopped and what it had missed. A move within 0.4 s adds no doubt. | `TestSilentEndThatHangsUpJustAfterAPlannedMoveIsBilledToItsBye` |
| By reading | A talking end vanished, and its owner was lost up to 2.9 s later, before the probe had run out. | The first stop of an end's audio is saved. | `TestTalkingEndThatVanishesJustBeforeItsOwnerIsLostIsNotBilledUntilThen` |
| By reading | A silent phone that had started again answered 481 after a fault, and was billed until that: 20 s too long. | The record waits 8.5 s for a copy of its BYE. Without one, only proof counts. | `TestSilentEndThatForgotItsCallIsNotBilledUntilALaterFault` |

**Guessed wrongly.** This entry first said that only dropping the presumption would mend the first two seeds. In both a survivor had known of the earlier fault.
The fix for blocked links first left the anchor's last report standing, which said that the audio flowed.

**Cost.** An answered call has up to one more write, for its ACK. That was not measured. An end that mutes for the first time has one too, unless it shares that of its probe's answer. The record of a silent end that says 481 after a fault and sends no BYE comes 8.5 s later.
If such an end did hang up in the fault and gave its BYE up early, it is billed only to its last probe. Calls and addresses have new optional fields, which an older server ignores.

**What was left.** [A silent end on a connection that vanishes before a fault](vanished-end-on-a-connection-billed-to-a-fault.md), and [a few short bills](short-bills-in-rare-seeds.md).
