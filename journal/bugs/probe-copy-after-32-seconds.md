# A probe's copy came to an end that had forgotten it

**Fixed.**

**How it showed.** In `sites-quarter` on a host that withheld 46% of the processor time, ends logged 352 times that an OPTIONS came with the CSeq of the one before. Ends that obey such requests obeyed 230, which the judge counted as stale actions. The first came 32 s after the first fault.

**A wrong guess.** Some of those calls had been handed back, so it looked like an old owner's request. But the two CSeqs were equal in each case that was read, and a branch follows from the tag and the CSeq. So each was a copy of the request before it, which an end takes for new once it has forgotten the transaction, after 32 s (RFC 3261 §17.2.2).

**Cause.** Each fault gives a request in flight its full time again, and its copies went on under the same number. The simulation showed it in 1 of 750 harsh and silent seeds, once it stopped ignoring the ends' complaints about CSeqs. The run itself was not repeated, and its logs were not kept, so that it had this cause is inferred.

**Fix.** A request that first left 32 s ago goes again under a new CSeq. A BYE and a CANCEL keep theirs, since a late copy gets 481, and so does a digit, which must not be played twice.

**What is left.** Another overloaded run had such copies of OPTIONS and PRACK before any fault, with messages seconds late. A request's last regular copy leaves after 31.5 s, so one that is delayed by 0.5 s more than the first finds the transaction gone. RFC 3261 has that race, and the end answers 500. That run was not traced.

**Test.** `TestNoCopyOfAProbeFollowsALongOutage`. Every run of the simulation now fails on such an OPTIONS.
