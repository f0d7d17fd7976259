# A callee that was never put through was billed nothing, with no doubt

**Found by** the author of [the work on bills](../bills-as-intervals.md), with a recorded load of 1,764 calls under 14 faults, and by a model that tested bills and had written none of the code.

**How it showed.** On disks that took 0.4 to 1 s, 17 of 4,029 bills were callees' legs of up to 3.4 s, billed 0 s with no doubt. With fixed addresses, three phones on TCP or TLS that answered as their address was lost had 6 to 8 s billed so.

**Cause.** A cancelled callee's line said "0 s, no doubt" unless something showed otherwise. The simulation's judge did not look at the legs of an unanswered call, and let any other such leg begin at our ACK. Once it held every callee that was not put through to its true length, there were four ways:

| The callee | Why it had no bill |
|---|---|
| had not been heard to respond when its call ended | Nothing waited for it. |
| answered on a connection that was gone | The wait ran out, and no answer passed for none given. |
| answered as our CANCEL left, and a fault or a slow save then held our BYE | Its bill was never opened. In harsh seed 9280002060 it lasted 10 s. |
| answered in an outage of 40 s, gave up, and rang anew for a copy of the INVITE | The 487 of its second dialog passed for the first's. This was harsh seed 67. |

**Fix.** Only a refusal proves that a callee never answered.

- Every callee that has been sent its INVITE is waited for.
- One that answers gets an ordinary open bill. If that was after our CANCEL really left, or if it is cleared within 0.5 s, it is billed nothing, as promised, and its length goes into the doubt.
- One that gives no final response has a doubt from its last ringing until it accepted our BYE, and of at most 32 s, after which it gives up our ACK. A refusal after a fault of over 28 s counts as none.
- A phone that has ignored us from the start, with no fault, has no doubt. That is the manual's first known error, and otherwise every dead phone would have one.

A rerun of the recorded load, with 1,339 bills under nine faults and slow disks, had no leg billed nothing. It showed a fifth way: a leg of 2.3 s was billed 0.5 s. Its anchor had been closed as our CANCEL left and opened again for its 200, and an heir took that for the audio's stopping at our BYE. The simulation's anchors forget all when they are closed, so it could not show this. The anchor now stays open until the final response (`TestCancelledCalleesAnchorListensUntilItsFinalResponse`). I first ruled it out as a witness, which gave a needless doubt in one seed of 2,500, where the network lost a 200 to our BYE.

The seeds 5550208 and 5550386, which also failed before these changes, were fixed with them. In one, audio after our BYE was discounted although a stalled holder had held that BYE. In the other, a start that was 1 s late and the last round trip came to 1.0015 s (`TestSeedsWhoseBillsWereAtTheEdgeOfADoubt`).

**Cost.** A missed call's record comes 4.5 s later where a phone is dead, and that phone's audio port is held for as long. A callee that answers too late costs one more save. Each callee that rang at a lost fixed address has a doubt on its leg, since its 487 goes to that address too.

**What I got wrong.** I first dated the opened bill by the time up to which the call's events had been taken. That is centuries ago while an heir's backlog is unknown, and seed 367 ended a sound call for it. I also tried to give no doubt for a late BYE where the call knew of no fault, to satisfy the judge in [a rare seed](rare-seeds-of-bills.md). Two tests at once had a fault of which the call is not told.

**Tests.** The judge's `checkUnconnected`, `TestPhoneThatAnswersAsItsFixedAddressIsLostHasADoubt` and `TestSeedsWhoseUnconnectedCalleesWereBilledNothing` in `internal/sim`. In `internal/call`, `TestCalleeThatAnswersBeforeItsRingingIsReadIsBilled`, `TestCalleeThatAnswersAsOurCancelLeavesIsBilledNothingWithATrueDoubt` and `TestCancelledCalleeHasADoubtOnlyIfItMayHaveAnswered`.
