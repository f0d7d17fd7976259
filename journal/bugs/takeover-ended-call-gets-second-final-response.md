# A call that had ended got a second final response

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/takeover-ended-call-gets-second-final-response`.

**How it showed.** A call ended normally just before its owner stopped. Its carrier then got 503 for the INVITE that had had 200, and confirmed digits got 481.

**Cause.** A server replays the last 5 s of what it has passed to an owner that goes. It took the INVITE for a new call, and answered the rest as messages for no call.

**Fix.** A replayed message whose call has sent something since goes to the call if that still exists, and otherwise gets no response. A BYE still gets its 200, which may have been lost with the owner.

**Test.** `TestAReplayGivesARequestOfAnEndedCallNoSecondResponse`.
