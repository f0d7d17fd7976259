# A full server refused an emergency call made through an extension

**Found by** a model that checked its record of requests against the promises and had written none of the code.

**How it showed.** A group whose member is 911 got 503 at the node's `max_calls`, while 911 itself was connected.

**Cause.** Admission looked only at the digits that were dialled.

**Fix.** It follows groups, forwards and opening hours, through at most 32 destinations.

**Test.** `TestCallThatProvisioningSendsToAnEmergencyNumberIsOne`. The script is `test/repro/calls-emergency-speed-dial-refused-when-full`.

**Cost.** Each new INVITE is routed before it is admitted. That was not measured.
