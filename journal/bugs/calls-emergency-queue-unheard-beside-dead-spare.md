# An emergency caller did not hear the service's queue beside a dead spare

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** The first host sent its announcement after 9 s, while a dead spare was being tried. The caller got 180 and never heard it.

**Cause.** Early media passes only while one callee rings. The spare counted as a second, though it had sent nothing, and nothing decided again when it failed.

**Fix.** An emergency host counts only once it has rung, and the choice is made anew while the caller hears nobody.

**Test.** `TestEmergencyCallerHearsTheOnlyHostThatRings`, and `test/repro/calls-emergency-queue-unheard-beside-dead-spare`.

**Cost.** None.
