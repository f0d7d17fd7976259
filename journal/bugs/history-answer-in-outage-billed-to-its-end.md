# A callee who answers in an outage of the store, hears nobody and hangs up, is billed until the outage ends, with no doubt

**Fixed.**

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** each callee's leg is billed 18 s for its 5 s, and the calls through the transfer and the menu are 13 s too long, with a `doubt_ms` of 0. So it is when all nodes freeze. This may be the bill in journal/bugs/long-outage-in-two-sites.md, whose call went through a menu.

**Cause:** Evidence.CalleeAnswered (internal/call/liveness/answer.go) sets Seen to the time of the step that takes the 200, which is after the outage. AnswerArrived then moves the start back to the 200's arrival, and leaves Seen. So a 200 that waited through the outage proves that its sender was still there at the end. Only a BYE whose first copy was kept corrects that, and a suspended server answers no ARP.

**Fix.** A 200 proves only that its sender was there when it arrived.

**Test.** `TestAnswerThatWaitedProvesNothingPastItsArrival`, and [the script](../../test/repro/history-answer-in-outage-billed-to-its-end).

**Cost.** None.
