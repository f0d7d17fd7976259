# Seven smaller faults of pickups, queues and recordings

**Fixed.**

**Who found them.** Models that tested the office features and the contact centre and had written none of it. They were leads without a script, so each is shown only by its Go test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `*8` picked up a panic group, and so cancelled its call to 911. | A pickup looked only at the phones that rang. | A call whose hunt tries an emergency service cannot be picked up. | `TestNobodyTakesACallAwayFromAServiceThatRings` |
| An attended transfer took such a call while 911 still rang. | The call was marked only once the service had answered. | It cannot be transferred either. | The same |
| A tenant whose phone only rang could pause another tenant's recording for the rest of the call. | Any pause bound all tenants. | Such a pause binds the others only once its tenant talks. | `TestThePauseOfATenantThatIsOnlyRungBindsOthersOnceItAnswers` |
| A recording's announcement broke off if the agent transferred and hung up during it. | It was played only to those who talked. | It is played for as long as the leg is in the call. | `TestAnAnnouncementOutlastsItsTransferor` |
| `start` answered 200 after a transfer to a `never` phone. | An earlier `always` hid the present setting. | It answers 409. | `TestARecordingCannotBeStartedAtAnExcludedPhone` |
| `priority_numbers` and call-backs forgot the dialled number after a transfer into the queue. | The queue knew only the number of its own hunt. | It takes the one in its tenant's record. | `TestAPriorityNumberCountsAfterATransfer` |
| `in_order` rang first an agent that had missed an earlier caller's offer while this caller waited. | It compared only the callers' turns. | It also compares the time of the miss with that of joining. | `TestAnAgentInOrderGoesLastAfterMissingAnEarlierCaller` |

**Cost.** While a panic group is the tenant's longest ringing call, a plain `*8` picks nothing up.
