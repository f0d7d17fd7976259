# A handover reset the connection of an end that was out of reach for 4 s

**Found by** a model that was asked to break the late fixes, and had written none of the code.

**How it showed.** A cut of every server's uplink for 25 s reset a carrier's TCP connection, and the request that waited in it was never answered. A drain did the same to a phone that was away for 4 s. c6a36477 kept both connections.

**Cause.** A server that reaches no end hands its calls over. [The barrier](../one-barrier-between-owners.md) asked the holder in the same way as after a crash, and the holder reset the connection after 4 s. That limit is for a call that has no owner. In a handover the old owner runs the call for as long as it waits.

**Fix.** A handover's question resets nothing. The call stays with its owner until the end has acknowledged, or its connection is given up as any other would be. The exception is a connection that is about to close with its address.

A drain moves its addresses only after its calls, so one phone that had gone would have kept them for 30 s, after which a stop gives its drain up. So floating addresses now go ahead once all calls that are left have waited for their ends for a second.

**Cost.** A drain lasts up to 30 s if a phone in a call goes away just then, where it took 4 s. A stop that reaches its limit leaves those calls to a takeover. One whose phone went just as it began exited after 33 s, with the status 0.

**Test.** `TestAHandoverWaitsForAPhoneThatIsOutOfReachAndKeepsItsConnection`, `TestAddressesDoNotWaitForACallThatWaitsForItsEnd`, and `test/repro/drain-resets-phone-out-of-reach`. The script of this name passed four times. It failed once, with no connection reset, while five clusters shared two cores, and that was not traced.
