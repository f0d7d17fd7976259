# An emergency call's retry used another trunk's account

**Found by** a model that tested the latest fixes and had written none of them.

**How it showed.** A slow host refused the location after the spare had been tried. The retry went to that host with the spare's domain and credentials.

**Cause.** Only the flow was put back, and the hunt's present trunk had moved on.

**Fix.** Each attempt names its own trunk.

**Test.** `TestEmergencyCallIsRepeatedOnTheTrunkThatRefusedItsBody`. The script is `test/repro/calls-emergency-retry-uses-spares-account`.

**Cost.** None.
