# Bills were wrong after two faults in a row

**Found by** seeds of the simulation that no fix had seen.

**How it showed.** Five usual seeds were billed 1 to 3.5 s too long, and three harsh ones 1.2 to 31 s too short.

**Cause.** There were six.

| Seeds | Cause |
|---|---|
| 7026235, 7037808, 7150917 | An owner was lost as an outage of about 1 s ended. Neither its calls nor its heartbeat told of that, so the heir presumed the ends present until the loss. |
| 7088144 | A freeze was dated from the end of the lease, 0.4 s late, and so seemed too short to count. |
| 7027426 | A drain gave an end another Contact in a 200. That address was lost, and nothing watched it for this end. |
| Harsh 7004694 | For 2 s after an outage the heartbeat gave that outage's start, although the calls had long saved it. |
| Harsh 7011377 | A connection that was lost in a drain counted as lost at an unknown time. |
| Harsh 7004974 | An heir doubted a BYE that had come to the Contact of its predecessor's unsaved re-INVITE. |

**Fix.** - The heartbeat gives the start of an outage of 0.5 s or more for just as long as some call has not saved it. An heir that has itself just had a short outage takes it that the lost server had it too.
- An outage in which the loop stood still begins when the loop stopped.
- An end is rerouted from when it is given another Contact.
- A move of its address dates the loss of an end's connection.
- A BYE is judged by what was true when it arrived: where the end's last 200 went, and whether it had yet failed to answer.

**Test.** Any change makes a seed play differently, so each cause has a story: the two in `internal/sim/twofaults_test.go`, and the last three in `internal/call/presence_test.go`. The judge has no new excuse.

**Cost.** After an outage of 0.5 s or more every call is saved once, as most were before.

## Three later seeds

| Seed | Cause | What was done |
|---|---|---|
| Harsh 8801080 | The owner learnt at the end of a long outage that an end had outlived it, put the save off for 250 ms, and was lost. | That save is now made at once. It costs up to two more writes for each call after an outage of over 1.5 s. `TestOwnerThatIsLostJustAfterALongOutageHasSavedWhoOutlivedThat` tests it. |
| Harsh 8801546 | The owner was cut off again in the instant in which the outage ended, with the only anchor that had heard the end. | The judge was wrong: it took that instant for a time in which a report could be saved. It now wants the way to the store open for as long as one write may take. |
| Drains 8901404 | An end that ignores OPTIONS muted, and hung up 1.2 s later. The first copy of its BYE was lost. | The cluster gets the same packets from an end that hangs up as it falls silent and loses two copies, so that time is in doubt. The judge allowed for this around a fault, and now also for such an end's lost BYE. |

## Fresh seeds

From seed 9500000 on, 30,000 usual and 6,000 harsh seeds passed. Of 6,000 with drains, four failed.

| Seed | Cause | Fix and test |
|---|---|---|
| 9501305, 19.5 s too long | A silent phone's connection and BYE were lost in one move of its address. A second move came before the next probe, and the loss was dated from that. | The first move since the end was heard from counts. Two rows of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere`. |
| 9500477, 5.5 s short | That fix's first form ignored a late request between the moves. | The second of those rows. |
| 9503105, 2.6 s short | A talking end that had missed one probe was never asked again, and so stayed out of touch. | It is asked every 10 s. `TestTalkingEndThatHasMissedAProbeIsAskedAgain`. |
| 9504694, 1.5 s too long | Over a blocked link, only the detour of a BYE's third copy got through. | Each detour takes the first copy. `TestEveryDetourOfAByeHasTheTimeOfItsFirstCopy`. |

From seed 9700000 on, 40,000 usual, 8,000 harsh and 4,000 drain seeds were played. Five failed:

| Seed | What became of it |
|---|---|
| Drains 9702097, 7.5 s short | An end had muted and answered a probe, which nothing saved, so an heir took it for one that always talks. That is now saved, for one more write for each end that pauses. `TestThatAnEndPausesIsSaved`. |
| Harsh 9706600 | A fault in [the fix for late transfers](history-old-refer-carried-out.md), mended. |
| 9702598 | [A request overtakes an older one](sim-request-overtaken.md). |
| 9718318 and harsh 9703789 | [Mended later](bills-in-a-run-of-faults.md). |
