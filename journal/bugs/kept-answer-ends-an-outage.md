# A callee that answered and gave up in an outage was billed until its end

**Fixed.**

**Found by** the simulation, in silent seed 97000160.

**How it showed.** A phone on TCP answered just after the store was lost for 40 s, and hung up 32 s later. Its leg was billed 40.2 s, with no doubt.

**Cause.** The heir repeated the INVITE, and then took the 200 that had been kept for 40 s as the answer to that copy. So the phone counted as back in touch, and its BYE, which had waited in its connection, as sent when it came.

**Fix.** A response that arrived over a second before its request was last made shows nothing of that time.

**Tests.** `TestHeirBillsFromWhatWasKeptOrSaved` and `TestKeptResponseDoesNotAnswerALaterCopyOfItsRequest`.
