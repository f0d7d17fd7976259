# A ringing call, even an emergency call, was cancelled after an outage of over 28 s

**Fixed.**

**Who found it.** A model that held the code against the promises, and had written none of it.

**How it showed.** A caller who waited in an emergency service's queue got 503 as the cluster came back, and the service got CANCEL. So did every ordinary call that rang.

**Cause.** A CANCEL is repeated for only 32 s, so the caller might have gone unheard. `faults.resumed` and `faults.mayRingOn` took every caller for gone.

**Fix.** An emergency call rings on. If its service answered in the outage and has given that up, it is called again. An ordinary caller is asked by OPTIONS in its early dialog, as after a broken connection, and nobody else is rung until it has answered.
The copies of our INVITEs then require an option that no phone has, so that one which has declined meanwhile does not ring again.

**Rejected.** Asking an emergency caller too. One whose 180 was lost would answer 481, and lose its call.

**Test.** `TestAnEmergencyCallKeepsItsPlaceInTheServicesQueueThroughALongOutage`, `TestAnEmergencyServiceThatAnsweredInALongOutageIsCalledAgain`, `TestACallRingsOnThroughALongOutage`, `TestACallIsForwardedAfterALongOutageOnlyIfItsCallerStillWaits`, and [a script](../../test/repro/calls-ringing-call-dropped-after-long-outage).

**Cost.** An emergency service may answer a caller who hung up early in such an outage. So may an ordinary callee, for 5 s, if the caller's phone accepts OPTIONS whatever the dialog.
