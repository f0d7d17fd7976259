# A few seeds with several faults gave a wrong bill

**Found by** seeds that no fix had seen, under [the stricter judge](sim-excuses.md): about one in 30,000 usual ones, one in 10,000 harsh ones and one in 3,000 of drains.

| Seeds | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 24000808, 30054375, harsh 22031421 | A callee's leg was 1.5 s short. | Its first 200 waited for the call's heir. That was found while the server was suspended and had kept a later copy, so the first was dropped as a repeat. | The kept copy takes the earlier date. | `TestAMessageThatWaitedForItsOwnerIsNotTakenForARepeatOfItsLaterCopy` |
| 24010296 | The same, by 2 s | The 200 had gone to a dead owner. Its holder was cut off while that was fenced and removed, saw no fence, and so repeated nothing. | A server that leaves the view counts as fenced. | `TestMessageToALostOwnerIsRepeatedByAServerThatNeverSawTheFence` |
| 24161533, 24028276 | A call was 1 to 1.6 s short. | The heir took its own outage for the owner's, though the owner had saved the call since. | A call stores when it was saved, and a later save rules that out. | `TestOwnerThatSavedAfterItsHeirsOutageIsNotTakenToHaveStoppedInThat` |
| 24028276 again | With that mended, it was still 1.1 s short. | A heartbeat is dated back while calls have not saved an outage. It stood for a second after they had. | Such a heartbeat is repeated after 200 ms. | `TestHeartbeatStopsTellingOfAnOutageOnceTheCallsHaveSavedIt` |
| Harsh 22007074 | 1.5 s short | A grantor's clock ran 4% fast through 40 s. The last renewal then seemed to precede the last heartbeat, which was discarded. | The comparison allows for the clocks' rates. | `TestAGrantorsFastClockDoesNotDateALossBeforeItsLastHeartbeat` |
| 30122420 | 1.3 s too long | The grantors' report said how long ago the owner was heard, and waited 1.5 s for the heir's loop. | The wait is added. | `TestReportThatWaitedForAStalledHeirDatesTheLossAsExactly` |
| Harsh 22012722, 22019936 | 40 s short | After a long outage the heir heard the ends, but held the call back for 60 ms, and died in those. | After a long outage, the first report of audio starts the call, which saves at once. | `TestHeirThatIsLostJustAfterALongOutageHasSavedWhomItHeard` |
| Drains 30003622, 30004676, 41000548 | An end that had muted was 1 to 1.8 s short. | A server had had no answer to a few probes, and took every BYE for a late copy, even on an address that it was given afterwards. | Its doubt counts only for an address that it had by then. | `TestHeirsEarlierDoubtDoesNotMakeAByeLateOnAnAddressThatItWasGivenSince` |
| 30007388 | 1.5 s too long | The network lost a BYE's first copy, and a planned move of 0.15 s its second. | A BYE that comes 1 s or 1.5 s after such a move may be the first copy or the third. It is dated midway, unless the end's audio tells more. | `TestByeThatAPlannedMoveAndTheNetworkHaveBothDelayedIsBilledWithinASecond` |
| Drain 31402471 | 8 s short | An end that ignores OPTIONS stayed out of touch after a short outage, and each of its later requests was taken for a copy from that outage. | A request is dated by its arrival if the end is known to have been there after the outage. | `TestEndThatWasHeardAfterAnOutageDatesItsLaterRequests` |
| Drain 31402946 | 1.2 s short | A call ended with the last sign of its transfer's target, which was from before the transfer. | It lasts at least as long as its transferor is known to have. | `TestCallLastsUntilItsTransferThoughTheTargetHadGoneBefore` |
| Drain 31403864 | 1.1 s too long | A carrier sent its BYE to a lost server's address that its leg did not otherwise use, so the call dated it by a later fault. | A late BYE carries the loss of the address at which it arrives. | `TestLateByeOnALostServersAddressIsNotBilledPastThatLoss` |
| Drain 31404975 | 1.3 s short | An unresponsive end gave 491, and was not asked again for 3 s, in which nothing that it sent counted. | It is asked again at once. | `TestUnresponsiveEndIsAskedAgainAtOnceAfterAGlare` |
| 30232385 | 1.3 s too long | An end hung up at a lost fixed address. The stop of its audio waited behind a slow write, the owner was lost, and the heir took the audio to have gone on. | For an end that was out of touch, an heir leaves out 0.5 s more. | A case of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere` |
| Drain 31603565 | 2.3 s short | A report that comes just before its call hears of a move may be the old holder's. One was still in that doubt at the next move, whose anchor never heard the end. | A report is the new holder's if its first packet came after the move began. | Another case of that test |
| Harsh 31512635 | 2.2 s too long | The old holder reported an end just before its address moved, and the new one never heard it. Its audio was taken to flow until the next fault. | After a move, only the new anchor's report says that audio flows. | A case of the test of probes in `liveness_test.go` |
| Drain 31604847 | 1.5 s short | An end's holder crashed while its call was being handed over. Neither owner told the call, so the end was not asked either. | The new owner tells it of each such move since its last save. | `TestCallThatIsBeingHandedOverHearsOfAnAddressLostMeanwhile` |
| Drain 31703152 | 3.3 s short | A silent end had accepted the lost owner's BYE. It gave the heir 481 and sent no BYE, which was taken to show that it had gone long before. | An end that was being cleared need send none. | `TestEndThatMayHaveAcceptedALostOwnersByeNeedSendNone` |

Each test was seen to fail without its fix, but for those of 30232385 and 31512635, which call new methods. Their seeds were.

In 24104999 and 24141077 the model was wrong, and not the judge. Hurried work overtook the rest of a frozen handler, so a server's batches reached the ledger out of order. `TestNothingOvertakesTheRestOfAFrozenHandler` holds the model to that.
The saved call that stayed silent, in 24170861, had [its own cause](moved-phone-taken-for-local.md).

Later seeds had [other causes](short-bills-in-drain-seeds.md).

**Cost.** A call stores two more times, which older builds ignore. After an outage of over 1.5 s, the re-INVITEs of claimed calls that have audio are not paced, as those of a server's own calls are not. A server writes a few more heartbeats after an outage. A silent end that hangs up in two windows of about 0.1 s after a planned move is billed 0.75 s short.

**Wrong guesses.** The two seeds that were 40 s short were first taken for the judge's error alone. It was wrong only by the time of one write. Saving a stop at once did not mend 30232385, since the write before it was the slow one.
