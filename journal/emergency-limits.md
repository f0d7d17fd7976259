# The limits that an emergency call can meet

The list was made from every place in `internal/call` that ends a call or fails a leg, and from the constants named `max`, `most` or `longest` in the code of calls, SIP, servers and audio.
Those of features that such a call never uses, such as rooms and voicemail, are left out.

## It passes these

Those marked "new" [failed when they were tried](bugs/calls-emergency-call-meets-limits.md).

| Limit | Test |
|---|---|
| The rate and the queue of new calls | `TestAnEmergencyCallDoesNotWait`, `TestAnEmergencyCallIsNotShed` |
| Waiting writes and records | `TestOnlyAnAdmissionThatInsistsWaitsForABusyLedger`, `TestOrdinaryCallsLeaveRoomForAnEmergencyCall` |
| A full server | The script `calls-emergency-speed-dial-refused-when-full` |
| A tenant's and a trunk's limits | `TestTransferToAnEmergencyNumberLiftsTheLimitsOnlyWhileItStands`, `TestCallThatProvisioningSendsToAnEmergencyNumberIsOne` |
| The longest call | `TestLongestCallEndsButNeverAnEmergency` |
| Bodies and encryption | `TestEmergencyCallIsNotRefusedForItsBody`, `TestEmergencyCallThroughAGroupIsNotRefusedForItsBodyOrEncryption` |
| The size of a datagram | `TestEmergencyCallGetsThroughWhereFragmentsDoNot` |
| 128 branches and 250 legs | `TestAPanicGroupOfAnySizeTriesEveryEmergencyTrunk` |
| 10 forwards and 8 numbers (new) | `TestAnEmergencyNumberIsReachedThroughAnyNumberOfForwards` |
| The guards against loops | `TestAnAnnouncementThatLeadsToAnEmergencyNumberHoldsNobodyBack` |
| Ring times | `TestEmergencyCallThroughAGroupOutlastsItsRingTime` |
| Trunks that seem down | `TestEmergencyCallTriesEveryTrunkWhateverItsProbesSay` |
| Mixers | `TestAnEmergencyCallIsConvertedBetweenAnyTwoCodecsThoughTheMixersAreFull` |
| Ports (new) | `TestAnEmergencyCallWaitsForAPort`, `TestACallGetsItsPortFromAHolderThatAnswersLate` |
| 32 codecs (new) | `TestAnEmergencyCallOffersG711FromBehindAnyNumberOfCodecs` |
| The wait for a PRACK (new) | `TestAnEmergencyCallRingsOnWhileItsCallerIsCutOffBeforeItsPRACK` |
| Refused re-INVITEs (new) | `TestAnEmergencyCallOutlastsItsServicesRefusalsOfANewAnchor` |
| An outage of 28 s (new) | `TestAnEmergencyCallKeepsItsPlaceInTheServicesQueueThroughALongOutage` |
| An answer that is 32 s old (new) | `TestAnEmergencyServiceThatAnsweredInALongOutageIsCalledAgain` |
| A dead fixed address (new) | `TestAnEmergencyCallRingsOnWhenItsCallersFixedAddressDies` |
| Failed DTLS handshakes | `TestABrowserWhoseHandshakesFailIsClearedUnlessItCallsForHelp`, `TestABrowserWithoutKeysReachesTheServiceByAPickupsDigits` |

## These still bind it

They were read, and not tried with an emergency call.

| Limit | Why it stays |
|---|---|
| The store must write within 32 s. | [One owner and one record need it](bugs/emergency-call-needs-the-store.md). |
| A message of 32 KB or 256 headers | The number is known only once the message has been parsed. |
| 16 streams in an offer, and 4 nested bodies | An answer must repeat each stream, so each is stored. Phones offer three at most. |
| A `Max-Forwards` of 1 | It is the sender's limit, and the only end of a loop through a carrier, since the other guards let such a call pass. |
| 65,280 requests to one end under one owner | The next CSeq would be an heir's. At one request in 4 s that is three days. |
| 16 hosts of a trunk | Each of those, and every other trunk, is tried. |
| An end that answers nothing and sends no audio | It has gone. |
