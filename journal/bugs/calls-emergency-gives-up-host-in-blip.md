# A spare trunk made an emergency call fail in a blip of the main one

**Found by** a model that tested calls and connections, and had written none of the code.

**How it showed.** The way to the main emergency trunk lost everything for 5 s, and the spare was dead or refused. The caller got 503. Without a spare the same call was answered after 7.5 s.

**Cause.** A host that had given no response in 4 s was cancelled, as in any call, and the hunt never came back to it. Only a host that had responded kept the call beside the next.

**Fix.** A silent host keeps an emergency call too, until its INVITE times out. One that was tried while its trunk was moving is still cancelled, since it is tried again from the new address. A leg that is kept so does not hold up that second try.

**Test.** `TestEmergencyCallKeepsASilentHostWhileItTriesTheNext`, and `test/repro/calls-emergency-gives-up-host-in-blip`.

**Cost.** If the main host is dead and the spare refuses, the caller has its refusal after 32 s, where it took 4 s. Two hosts may ring for one call. No format changes.
