# A phone that answered while our CANCEL waited was billed nothing

**Found by** a model that tested bills and had written none of the code.

**How it showed.** The ledger stalled as the caller gave up. The phone answered and talked for 9 s, and its leg had 0 s with no doubt. A recorded load showed the same in a cut of every uplink.

**Cause.** Only a carrier, or a callee that had already rung through a fault, was waited for after our CANCEL. So the step that cancelled a phone also gave the record.

**Fix.** Every callee that has responded is waited for, until its final response or for 4.5 s without a fault.

**Cost.** A missed call's record comes one round trip later, or 4.5 s later if a phone that rang has gone.

**What is left.** The tester's load had three phones on TCP that answered as their fixed address was lost, with legs of 6 to 8 s billed 0 s. Their 200 never reaches a server, and they [now have a doubt](answer-before-any-response-is-read-billed-nothing.md).

**Test.** `TestPhoneThatAnswersBeforeOurCancelCanLeaveIsBilled` in `internal/call`.
