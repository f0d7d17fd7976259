# An emergency caller did not hear the spare trunk's early media

**Found by** a model that tested the latest fixes and had written none of them.

**How it showed.** The first host sent 100 Trying and died. The spare's announcement never reached the caller.

**Cause.** Early media passes only while one callee rings, and the overdue host counted as a second.

**Fix.** An overdue host that has never rung does not count.

**Test.** `TestEmergencyCallerHearsTheSparesEarlyMedia`. The script is `test/repro/calls-emergency-early-media-lost-on-spare`.

**Cost.** None.
