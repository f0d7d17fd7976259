# A digit in doubt holds up a takeover's re-INVITE, and leaves under the old epoch

**Found by** a model that tested the fixes to connections and takeover and had written none of them.

**How it showed.** A server was lost in an outage of 2.5 s, with a digit for a TCP phone that it had saved and not sent. The phone got that digit 8.5 s after the audio was back, with the lost owner's CSeq. The re-INVITE and the next digit waited behind it. In a run with three faults, the digit left 32 s after the first claim, and 9 s after its sender had been given 500.

**Cause.** Probably the heir keeps the digit in flight, and waits up to 9 s for a response before it sends a copy (`digit.putOff`). Each further fault begins the wait again.

It is open.

**Test.** `test/repro/calls-digit-in-doubt-holds-up-takeover`.
